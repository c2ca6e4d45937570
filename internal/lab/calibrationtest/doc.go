// Package calibrationtest tests calibration on simulated networks whose rules and
// directories differ from the mapper's settings.
package calibrationtest

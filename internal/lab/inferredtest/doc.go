// Package inferredtest tests the hidden peers of whole simulated sweeps, from the settings to a data set.
package inferredtest

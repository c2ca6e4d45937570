// Package audittest holds regression tests for the defects of journal/audit-calibrated.md.
package audittest

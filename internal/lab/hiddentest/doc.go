// Package hiddentest tests the inference of hidden peers against the lab's peers, in virtual time.
package hiddentest

// Package hugepage backs the Go heap with huge pages. In a virtual machine, address
// translation is about half the cost of a random access to a large heap.
package hugepage

// Package hugepage puts Go's heap on the kernel's huge pages.
//
// A check touches a few bytes in each of many pages, so most of its time goes on finding those pages, above all in a
// virtual machine. Many systems give huge pages only to a process that asks, and Go does not. See journal/target.md.
package hugepage

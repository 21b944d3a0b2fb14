// Package verdict decides what a validator may say, given the agreed state and what the
// chains' nodes have shown it. It reads no clock and starts no goroutine: times are arguments.
//
// A [Reading] is what one node has shown, and [Nodes] has the readings of one chain. From
// those, one rule (rule.go) says whether an agreed block stands, is in doubt or has fallen.
// Checks, status, digests and the watcher all use that rule, so they cannot disagree.
//
// Any answer but retry goes out only if each thing that it rests on was confirmed by requests
// sent no earlier than the question's arrival, less an allowance.
//
//	the answer                rests on                                      allowance
//	any                       the agreed log                                0
//	cross-safe                settlement's head stands                      0
//	invalid, by comparison    the block compared stands, and settlement     0
//	                          has no batch that is not yet agreed
//	valid, below cross-safe   the block stands                              1 s
//	valid, below cross-safe   all that it depends on stands, and            8 s
//	                          settlement has no batch that is not yet agreed
//
// A posted block stands if settlement's head does. A final block always stands.
package verdict

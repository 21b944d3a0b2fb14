// Package verdict decides what a validator may say, given the agreed state and what the
// chains' nodes have shown it. It reads no clock and starts no goroutine: times are arguments.
//
// A [Reading] is what one node has shown, and [Nodes] has the readings of one chain. From
// those, a block stands or is in doubt, which is all that an answer needs. Whatever cannot be taken
// back goes through the gate, which gate.go describes. bounds.go has every time that a promise rests on.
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

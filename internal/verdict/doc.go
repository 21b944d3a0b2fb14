// Package verdict decides what a validator may say, given the agreed state and what the
// chains' nodes have shown it. It reads no clock, starts no goroutine and fetches nothing.
//
// A [Reading] is what one node has shown, and [Nodes] has the readings of one chain. From those, a block stands or is
// in doubt, which is all that an answer needs. Whatever cannot be taken back goes through the [Gate]. Read gate.go
// first, and then bounds.go, which has every time that a promise rests on.
//
//	what nodes have shown   branch.go, reading.go, nodes.go, frozen.go, fading.go, recorded.go, safe_heads.go, fork.go
//	what peers have seen    relay.go, low_head_peers.go
//	which record is next    rule.go for a chain, and rule_settlement.go
//	new blocks              new_blocks.go
//	a rollback              rival.go and childless.go, or low_head.go, then drops.go; or announced.go
//	"it is unposted"        posting.go, by unposted.go or derived.go
//	"it is posted"          credit.go and derivations.go, for a derived chain
//	a batch differs         off_branch.go, resume.go
//	a notice's moment       moment.go, retraction.go
//	what is no proof        doubt.go, current.go, sequencer.go, warning.go, hearing.go
//	a message and its log   finding.go, proof.go, successor.go, tie.go; hope.go and failure.go for a derived chain
//	when messages begin     fork_time.go, for a derived chain
//	after a restore         restored.go, takeover.go
//	for an operator         node_state.go
//
// In the examples, A5 is block 5 of chain A, and A5' is a rival: another block at that height. S9 is settlement's.
//
// Any answer but retry goes out only if each thing that it rests on was confirmed by requests
// sent no earlier than the question's arrival, less an allowance.
//
//	the answer                rests on                                      allowance
//	any                       the agreed log                                0
//	cross-safe                settlement's head stands, and so do the       0
//	                          derived blocks that it depends on, which
//	                          their nodes call safe
//	invalid, by comparison    the block compared stands, and settlement     0
//	                          has no batch that is not yet agreed
//	valid, below cross-safe   the block stands                              1 s
//	valid, below cross-safe   all that it depends on stands, and            8 s
//	                          settlement has no batch that is not yet agreed
//
// A posted block stands if settlement's head does. A final block always stands.
package verdict

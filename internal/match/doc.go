// Package match compares messages with the logs that they name, by a validator's log index. It has the index fetch
// what that lacks, and never waits for the network.
//
// Each comparison gives a [verdict.Finding]. That shows only what the agreed branch has. Whether the chains' nodes bear
// it out is for package verdict to say.
//
//	one message                     compare.go
//	many, in recent blocks          table.go
//	when messages begin             activation.go
//	a derived chain's next verdict  derived.go
package match

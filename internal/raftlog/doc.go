// Package raftlog is the agreed log: opaque records, in one order on every validator.
//
// The log lives in etcd, embedded in the voters or supplied by the operator. A
// validator without a seat among the voters is a reader, a plain etcd client.
//
// The package has three layers:
//
//   - The log itself (append.go, follow.go, checkpoint.go) is a few etcd keys
//     (layout.go), reached by whichever endpoint answers first (route.go).
//   - A seat (seat.go) runs the embedded etcd. It trusts no disk, because an old one
//     looks like a normal restart: each start either rejoins as a new member
//     (rejoin.go) or, once all seats have stopped, refounds from the best log
//     (refound.go). spec/returning_voter.pml is a model of that rule.
//   - Operations change the seats (reseat.go), and back up, restore and recover the log
//     (backup.go, recover.go).
//
// Failover is hurried by a failure detector beside etcd's own (election.go).
// space.go says what bounds the database.
package raftlog

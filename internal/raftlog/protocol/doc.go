// Package protocol makes every decision of the agreed log. It is passive: an [Engine] is given
// messages, the time and the disk's answers, and says what to send, write and fetch. It has no
// goroutine and reads no clock, so a simulation can replay a whole cluster from a seed.
//
// The log is replicated by go.etcd.io/raft. Voters are raft's voters, and readers are learners
// that are never promoted and write nothing to disk. Around raft are six rules:
//
//   - No disk is trusted, because an old one looks like a normal restart. So a raft member lives
//     only as long as its process, and each start rejoins under a new ID (rejoin.go).
//     Only a member whose clean stop other voters vouch for may run again (resume.go).
//   - If there is no quorum to rejoin, all voters stop and report their logs, and the one
//     with the best bootstraps the cluster (bootstrap.go). spec/ has models of these two rules.
//   - A history has a name, and no clock orders two of them. Where two have parted, an operator chooses (history.go).
//   - Nothing waits for a validator's own disk but its acknowledgement of entries (writes.go).
//   - Raft's election timer is never run. Heartbeats show a lost leader sooner (peers.go),
//     and decide who stands (election.go). A leader whose own link holds the log up resigns (resign.go).
//   - Lateness is not loss. A record is sent to each leader once (requests.go), a large one waits for room on
//     the streams (backlog.go), and what has been fetched for a rejoin is kept (fetch.go).
package protocol

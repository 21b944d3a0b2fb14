// Package cluster makes several validators act as one. It has three parts.
//
// A [Replica] is a validator's copy of the agreed state. It feeds the agreed log to
// the safety core, publishes each result as a [Snapshot], and appends records.
//
// A [Confirmer] gives a validator a snapshot that it may answer from. A snapshot is
// confirmed for a question if it holds all that any validator had shown anyone before
// the question arrived. That takes a request to the quorum, begun after the arrival.
// [Barrier] has the rule. Questions that wait together share one request. No clock is compared with another,
// so a validator that is cut off, paused or behind can confirm nothing.
//
// [Health] sends every other validator a heartbeat several times a second. From the
// replies it learns who is alive, and so how work is shared, and whether this
// validator's state has diverged from theirs.
package cluster

// Package crashpoint kills the process between the steps where a crash is most awkward.
//
// It acts only in builds with the tag "crashpoints". There, BELAY_CRASH_AT=NAME kills the
// process when it reaches the point NAME, and BELAY_CRASH_AT=NAME:3 when it does so the third time.
// BELAY_CRASH_AT=NAME:pause stops the process there instead, until it is sent SIGCONT.
//
// The tag lets a test crash a validator at an exact step. It is off by default, as with it a variable could kill or
// corrupt a released validator. Turn it on only for tests, as `make test` does. See journal/switches.md and
// test/cases.md.
package crashpoint

// Variable is the environment variable that arms a crash point. It is unset by default, as it kills or stops the
// process. A test sets it to see what a crash at that point leaves. See journal/switches.md and the package's comment.
const Variable = "BELAY_CRASH_AT"

// FlipVariable arms a place where a bit is flipped: NAME for every time, and NAME:3 for the first three. It is unset by
// default, as it spoils data. A test sets it to show that one validator's misreading makes no sound block invalid. See
// "One flipped bit" in journal/bugs-found.md.
const FlipVariable = "BELAY_FLIP_AT"

// StallVariable names a file. While that exists, the voter's writes to the agreed log hang. It is unset by default, as
// it stops the cluster. A test sets it to see what the status says of a stalled disk. See journal/a-stalled-log.md.
const StallVariable = "BELAY_STALL_WHILE"

// Package crashpoint kills the process between the steps where a crash is most awkward.
//
// It acts only in builds with the tag "crashpoints". There, BELAY_CRASH_AT=NAME kills the
// process when it reaches the point NAME, and BELAY_CRASH_AT=NAME:3 when it does so the third time.
// BELAY_CRASH_AT=NAME:pause stops the process there instead, until it is sent SIGCONT.
package crashpoint

// Variable is the environment variable that arms a crash point.
const Variable = "BELAY_CRASH_AT"

// FlipVariable arms a place where a bit is flipped: NAME for every time, and NAME:3 for the first three.
const FlipVariable = "BELAY_FLIP_AT"

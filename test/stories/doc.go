// Package stories holds no code, only stories. In each, real validators run against a few chains that the test moves
// block by block. A story is played on a fake clock, unless it needs real processes: docs/internals/testing.md says how.
// test/cases.md says which story covers which case.
//
// A story is filed in SUBJECT_aspect_test.go, and its name begins with its subject, so
// `make stories RUN=^TestRestore` plays those of restores. The subject either begins the sentence, as in
// TestRestoreKeepsItsBackupsNoticesAsHistory, or stands before an underscore. The subjects are:
//
//	Abandon, Access, Anchor, Announcement, Archive, Batch, Cascade, Check, Conflict, Declaration, Derived,
//	Diagnosis, Digest, Disk, Forgery, Halt, Isolation, LowHead, Member, Node, Notice, OPStack, Report,
//	Restore, Rollback, Route, Settings, Settlement, Stream, Takeover, Transfer, Upgrade
//
// The files harness_*_test.go hold what several files use. Stories in *_timed_test.go run with `make attacks`,
// and those of Isolation with `make floods`.
package stories

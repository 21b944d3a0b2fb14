# A-note-deleted: the advice for giving up one lost chain gave up them all

**How it showed.** A model that tested the confirmation found it. Two chains were added after a backup. The confirmation named the first, and said to delete `.memory.chains` to give it up.
It then passed without the second, whose finalized consumer became invalid for ever. The same testing model edited a note to choose between two anchors, and it stayed without that chain until a restart.

**Cause.** The note was taken for one chain's. And it was written only at a start, for a new chain, or for a retirement.

**Cure.** The advice is to take just that chain out, so the next refusal names the next chain. Every validator writes its note again at the confirmation.

**Tests.** The last step of `TestRestoreThatTookAnOldAnchorIsNotConfirmed`, and a refusal in `cmd/belay/chains_test.go`.

**Cost.** None.

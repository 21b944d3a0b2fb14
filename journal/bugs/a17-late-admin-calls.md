# A17: an admin call landed late

**How it showed.** The client sent a halt to a second validator, as the first was paused. It was acknowledged and resumed. The first woke, and halted every chain again.
A revocation likewise ended the next key of that name. And after a restore, a saved `belay resume 2` lifted the restore's halt.

**Cause.** Those requests named their object by something that is used again: a halt's key, a key's name, a halt's number. To ask one validator at a time is no cure, as the copy that timed out is still there.

**Cure.** A request that may have several copies says exactly what it acts on. Any other has one copy, which dies when its caller hangs up.

| Call | A late or repeated copy |
|---|---|
| `admin_halt` | is refused by the new `after`, which the Go client always sends. |
| `admin_revokeKey` | names the key by its new `hash`, which the Go client reads first. |
| `admin_resume` | names its halt. After a restore, halts go on from the same high number as notices. |
| abandon, readmit, void, confirm, issue a key, add a chain, the failsafe | are sent once, on a connection of their own: the pool sent a request again if an old connection broke, even after the change was made. The client hangs up when it gives up. A validator looks at the socket just before it proposes, since net/http notices a hang-up only in another goroutine. |
| changes of members | are sent in the same way, and the validator looks before it begins. |

**Tests.** `TestHaltThatWaitedAtAPausedValidatorDoesNotUndoItsResume`, `TestHaltThatWasHedgedDoesNotComeBackAfterItsResume`, `TestAccess_ARevocationThatWasHedgedDoesNotEndTheNextKeyOfThatName`,
those of `test/stories/halt_late_calls_test.go`, `TestACallThatIsMadeOnceIsNotSentAgainWhenItsReplyIsLost` and `TestACallThatIsGivenUpHangsUp`.

**Cost.** A revocation, and a halt with the caller's own key, take one more round trip. `after` and `hash` are new and optional, as is `HaltNumber` in the record of a restore. Halts have long numbers after a restore.

**What is left.** A call that was never answered may still take effect, as its error says: if its record was proposed before the caller left, or if a proxy keeps the connection open.
`admin_setFailsafeEnabled(false)` has no room to name its halts. For halts that are lost with every disk, see [A17-old-disks](a17-old-disks.md).

## Tests that were replaced

`resumeBoth`, in `test/stories/migration_test.go`, resumed the restore's halt as number 3. It now reads that number from the status.
Two drills of `TestDrills` lifted the restore's halt by `belay resume 2`, the number of the halt that was lost. They now want that refused, and then lift it by its own number.

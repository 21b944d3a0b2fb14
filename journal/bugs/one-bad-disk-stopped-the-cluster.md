# One voter's full or read-only disk cost more than its death

**Found by** a model that was testing replication and storage.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| Beside a full disk, another voter's clean restart stopped checks and halts. | It heard a leader, and so asked to be admitted anew. The leader could not commit that. | It resumes by its tickets if the leader's quorum needs a full disk. Statuses already tell of one, by a write time of an hour. | `TestCleanRestartBesideAFullDiskIsServedAgain` |
| One full disk kept all voters from starting. | Each must write a promise for a bootstrap. | The file `log/reserve` holds 64 kB for that. | `TestTheStateCanBeWrittenAgainAndAgainOnAFullDisk` |
| A voter exited when its disk turned read-only. | Only a full disk was survived. | `EROFS` and `EIO` count alike: nothing is acknowledged until a whole new log is synced. | `TestAnIOErrorEndsNoVoterAndLosesNothing` |
| A read-only disk, or a full one with no reserve, kept all voters from starting. On an empty folder its voter exited. | Each had to write its promise. | All must still give it, but only most must write it. A promise in memory is like one on a disk that goes back. | `TestAllVotersStartThoughOneCanWriteNothing` |
| The full voter had the best log, and could not start the cluster. | It could not write the entries that admit the others. | It counts those as written. Only the entry that ends a bootstrap must be on most disks. Each step waits half a second for its failed write. | `TestAllVotersStartFromTheLogOnAFullDisk`, `TestABootstrapFromAFullDiskServesNothingUntilMostVotersHaveStoredIt` |

**Two failed tries.** At first the voter looked for a full disk as soon as it heard of a leader. It often had yet to hear the full voter. It then waited half an election timeout, and a testing model lost that race at its 18th restart.
Now each status names the full disks that its sender knows of, so the leader's is enough (`TestCleanRestartIsServedAgainThoughTheFullVoterIsHeardLate`).
That alone stalled an upgrade, as 659892ff names none. So the voter also waits, for seven timeouts at most, until it hears a majority that can write, or all whom the leader hears.

**Not covered.** In each case service returns once the disk has room.

- The disk is [found full only by the write that admits](second-crash.md) the restarted voter.
- Another program takes the reserve in the moment that it is free.

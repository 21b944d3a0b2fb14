# One voter's full or read-only disk cost more than its death

**Found by** a model that was testing replication and storage.

| How it showed | Cause | Cure | Test |
|---|---|---|---|
| Beside a full disk, another voter's clean restart stopped checks and halts. | It heard a leader, and so asked to be admitted anew. The leader could not commit that. | It resumes by its tickets if the leader's quorum needs a full disk. Statuses already tell of one, by a write time of an hour. | `TestCleanRestartBesideAFullDiskIsServedAgain` |
| One full disk kept all voters from starting. | Each must write a promise for a bootstrap. | The file `log/reserve` holds 64 kB for that. | `TestTheStateCanBeWrittenAgainAndAgainOnAFullDisk` |
| A voter exited when its disk turned read-only. | Only a full disk was survived. | `EROFS` and `EIO` count alike: nothing is acknowledged until a whole new log is synced. | `TestAnIOErrorEndsNoVoterAndLosesNothing` |

**A failed try.** At first the voter looked for a full disk as soon as it heard of a leader. It often had yet to hear the full voter. It now waits up to half an election timeout, unless it hears a majority that can write.

**Not covered,** by reading. In each case service returns once the disk has room.

- The disk is found full only by the write that admits the restarted voter.
- The full voter has the best log, and so must start the cluster.
- Another program takes the reserve in the moment that it is free.

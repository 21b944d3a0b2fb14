# A10-most-voters: a majority that was taken for dead said valid after a halt

**How it showed.** Two of three voters were paused, and were started at new addresses, or given up by `belay recover`. The new cluster acknowledged a halt. The first processes woke, and said valid.

**The cause.** A bootstrap needs every voter's report, so that nothing of the last generation still runs. But it took a report from any process of that name. And `recover` took any silence for death.

**The cure, in part.** The sleepers cannot know, so the new cluster refuses to begin.

- A report gives the voter's address. If most voters have moved, a bootstrap waits until so many former addresses refuse connections that no majority can be left. It says to stop those processes, or to run `recover`.
- `recover` and `restore` refuse if a voter takes a connection and does not answer. That is how a paused process looks. [At first it took most voters](a-unheard-voters.md).
- A voter that was given up now stops when it hears the later history running, as one that was started twice did already.

**Tests.** The stories `TestMember_MostVotersThatWereStartedAgainElsewhereConfirmNothingWhenTheyWake` and `TestRestore_RecoverGivesUpNoMajorityThatIsOnlyPaused`, and `TestAVoterThatWasGivenUpStopsWhenItHearsOfTheLaterHistory`.

**Cost.** To move most voters at once, away from machines that are off, takes a `recover`. `recover` and `restore` take up to 2 s longer beside silent machines.

**What stays open.** Two machines are silent. In one world they are lost, and `recover` must go on. In the other they are cut off, and it must not. It sees the same in both, and has only the operator's word.
The two also see the same in two worlds: the third voter is down, and they must answer; or it has recovered and halted, and they must not. So it is if other machines take over their addresses.
`TestRestore_MostVotersThatRecoverGaveUpConfirmNothingWhenTheyWake` is marked.
No lease would help, as the two would have to renew it with the third, and could then not outlast its loss. Only a witness that both sides must reach could, and Belay asks for none.

**A proxy** that holds connections open for lost voters looks like a paused process, and `recover` and `restore` then refuse for as long as it does. They say to stop it, or to have it refuse them.
`TestRestore_RecoverSaysWhatToDoAboutAProxyThatHoldsConnectionsOpen` shows that, and that it works.

## What a separate model's review found

The moved voters were counted among those of the log's last entry. If that was a removal which was never agreed, two of three were taken for one of two, and the bootstrap did not wait.
They are now counted in the agreed list too. `TestARemovalThatWasNeverAgreedHidesNoMajorityThatHasMoved` shows it.

## Tests that were replaced

`TestMember_MostVotersThatWereStartedAgainElsewhereConfirmNothingWhenTheyWake` began by waiting for the second processes to serve, which they now refuse. It demands that refusal, and that no halt is acknowledged.
It then ends one first process, and demands a halt, and as before no valid answer from the other. Its old ending, in which both wake, is that of the marked test.

**A drill.** The refusal at first took a voter that runs for one that is paused, so no copy could be restored beside a running cluster. It now asks for a reply.
`TestArchive_ObjectsFromARestoredCopyOfTheClusterProveNothing` showed that.

## The cure of what stayed open

Settlement is such a witness. See [the takeover](../takeover.md). The marked test now posts it, and passes.

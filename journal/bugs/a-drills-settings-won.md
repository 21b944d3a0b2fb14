# A real restore took a drill's settings

**Who found it.** A model that was testing the operator's tools.

**How it showed.** Three standby machines ran a drill, in which a trainee got an admin credential. The real cluster was later restored on them, with their data folders deleted. The trainee was an admin, and the real cluster's last two changes of settings were gone.

**Cause.** A drill has the real cluster's key, so its note of the settings passed for the real cluster's, and won by its later date.

**Cure.** A drill writes no such note, and a running validator forgets a drill's settings when it gets another cluster's log. Marking the note would not do, as a validator goes by it before it knows which log it has.

**Cost.** A drill cannot rehearse the return of settings that its own log has lost. A rehearsal without `--drill` still leaves a note that can win.

**Tests.** `TestSettings_NoneOfADrillComesIntoARealRestoreOnItsMachine` and `TestWhatADrillHasSetHoldsInNoOtherCluster`. The finder's case holds on real processes.

## Found with it

| What | Cure | Test |
|---|---|---|
| The manual's drill could not start, as the certificates named the real hosts. | The manual has `belay init` make the drill's folders. | It was followed on real processes, beside a serving cluster, with the names that `init` gives. |
| `belay doctor` at a reader failed on a node of settlement that had been replaced. It fell back on the file's, as it cannot decrypt the agreed ones. | **Not cured.** A try that then tested no node was undone: `config apply` marks every chain's nodes as chosen, so a reader also lost its test of nodes that had not changed. To try: test them, and only warn if they fail. | |
| Each start logged `activated new rules` for rules 3, as it applied the old log again. The manual says to wait for that line. | Only this release's rules are logged. | `TestOnlyThisReleasesRulesAreLoggedAsActivated` |
| `belay restore --yes` does nothing. | None. [It must not answer](a11-void-of-a-finalized-block.md), its help says so, and scripts for earlier releases give it. | |

# An earlier takeover stopped a restore that skipped settlement

**Who found it.** A model that was testing the operator's tools.

**How it showed.** An operator restored, posted the takeover, and restored again with `--skip` of settlement. The second cluster read the first takeover, and stopped for good.

**Cause.** Settlement's head orders restores, and this one had none.

**Cure.** A machine notes the takeovers that it makes, in `belay.yaml.memory.takeovers`. A restore there that skips settlement takes them for earlier ones. Only `--voters-stopped` confirms it, and that covers their clusters.

**Test.** `TestTakeoverFromBeforeARestoreThatSkippedSettlementIsHarmless`, in which a later takeover still stops it.

**Cost.** One more side file.

**Left open: another machine's takeover.** Restore X skips settlement, and is started only after Y's takeover is posted. If Y ran first, X should serve. If X ran first, Y has been promised that its takeover stops X, and acknowledges halts.
X has the same files and reads the same blocks in both. The review's cure, to ignore all that is posted before the confirmation, would turn this stall into a wrong answer.

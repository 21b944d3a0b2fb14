# Open leads

[The known issues](../README.md#known-issues) have the bugs that a test shows. These are suspicions, and ground that no testing model has covered.

## Seen, and not traced

- Two storms gave 65 and 151 needless `unconfirmed` retries. [`recorder.patch`](experiments/recorder.patch) has their harness, and a checker that shares no code with Belay's judges.
- Beside a slow link, a fallen block was once reported live, and its chain was not told for 29 s.
- A sequencer that rewinds, dies and stays on its low head once had its notice after 28 s.

## By reading

- A credit by tags alone can name a block of settlement that is earlier than a batch which was posted again.
- Two chains may each leave a posted block, and wait for each other.
- A restored voter may keep a review that has passed while it hears a leader, and later stop a serving cluster.
- `Unsealed.Drop` can renumber acts, so that `HaltOnLoss` halts for no loss.
- A copy that cannot be read counts as held, which could keep `HaltOnLoss` from halting.
- A new disk that restarts in mid-copy no longer counts as empty, and stops waiting for a voter that is down.
- The agent passes on a stale forkchoice whose block the node lacks. A sequencer that reuses its token defeats that guard altogether.
- If `Adopt` gives up after `Build` has moved the head, the sequencer may start with no reset of op-node.
- `init member` drops `listen.tls`, and an unreadable memory file counts as empty.

## Not tried

Power cuts that lose unsynced writes; crashes while a segment is sealed; stepping back in mid-upgrade; TLS for clients; false receipts from an agent; half-open WebSockets to nodes; and readers whose `auto_halt` differs from the voters'.

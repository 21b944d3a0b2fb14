# Receipts that a WebSocket refused by its close were never read

**Who found it.** A model that was testing the agent and the nodes' connections.

**How it showed.** A proxy closed with 1009, "message too big". The chain stayed below that block, and had no notice 25 s after its source's rollback.

**The cause.** Only a close whose words said "too often" counted as a refusal. Any other was a broken connection, so the same request was made again.

**The cure.** A close is read by the rules for any other refusal, and 1009 counts as too large, with or without words. The same mistake was in a close that comes in mid-reply, as from a proxy that streams.

**Test.** `TestACloseAsTooBigIsARefusal`, which reads a block's logs through such a proxy.

**Cost.** None is known. A batch of receipts that is refused so ends its read, and the next asks for half as many.

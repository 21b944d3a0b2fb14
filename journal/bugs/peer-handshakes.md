# Handshakes on the peer port delayed checks and halts

**Who found it.** A model that was attacking [the slots](../slots.md). It stood in the threat model, as not covered.

**How it showed.** Whoever asks for the newcomers' name needs no certificate, and gets a whole handshake. Replaying one first message costs the attacker next to nothing.

**The cause.** Each of up to 1,024 handshakes was a runnable goroutine, and so ahead of the agreed log's in Go's queue. Each failure was also a line in the log.

**The cure.** Until its first request, a connection works in turns from package `admit`. Strangers have an eighth of the cores, by address. The address from which a member last called has turns that never rest.
A newcomer gets one request for each handshake, and failures are logged once a second.

| 500 replays at a time to each voter, from 200 addresses | Checks' p99, ms | Slowest halt, ms | Elections | The voter's core |
|---|---|---|---|---|
| Before | 201 | 195 | 2 | 1.00 |
| After | 2 | 4 | 0 | 0.26 |

Those are single runs on five cores of a virtual Xeon: one for each voter, and two for the attackers and the sequencer. With 1,400 whole handshakes at a time, the attackers ran out of CPU first: 20 and 27 ms before, 8 and 8 after.
In both attacks a voter was then restarted, and became ready.

**Not chosen:** the front door's listener. It resets an address that connects too fast, which could be a member's, and its reader waits while a write is stalled, which the mesh must not.

**Cost.** Members' handshakes run no more at a time than there are cores, and one more. That was not timed. Accepting is in no share, and nor is a stranger at a member's address held to the eighth.

**Tests.** `TestStrangersHandshakesHaveAShareOfTheCoresAndDelayNoMembers`, and in `make floods`, `TestIsolationFromHandshakesOnThePeerPort`.

# A call that ran out of time could crash the agent

**Who found it.** A shaken run of a new test of kept transactions, once in 920 runs.

**How it showed.** A nil pointer in `upstream.Client.Close`, as the queue stopped.

**The cause.** A call whose context ends takes the connection away, as a WebSocket may be half open. `Close` loaded the connection twice, and could find it gone the second time. So could `connect`, and with it any call of a running agent.

**The cure.** Each loads it once. That costs nothing.

**Test.** `TestCallsThatRunOutOfTimeCrashNoOther`. The window is a few instructions, so without the cure it fails only when shaken, or by chance.

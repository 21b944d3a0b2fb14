# A leader whose link narrowed kept the lead

**Who found it.** A model that tested 62735a4c. It came with [the rules for the log on full links](../full-links.md).

**How it showed.** Only the leader's link narrowed, to 2 Mbit/s, with voters 100 ms apart. It led for up to 27 s more, and a forgery's notice took 23 s at the healthy voters. With near voters, levels were 5 s late. A dead leader cost far less.

**The cause.** A leader whose bytes are arriving is no longer replaced, so only a hand-over could end it. That needs the successor to have the whole log, which was queued on the narrow link. It was called off after 200 ms, and tried again after 5 s.
Among distant voters it was seldom tried, as a queue of 50 ms does not double their round trip.

**The cure.** The leader resigns once records have waited for it for half a second and some round trips, if the others are a quorum by themselves and their disks are quick. It takes the next term, and stands in no election for 2 s.
Its uncommitted entries are dropped, and their proposers send them to the next leader. Voters of 12f1ce31 see only a member that cannot win.

Nothing tells its own narrow link from links that are all narrow, but to try. So a leader that lags within 3 s of a resignation stays for a minute. After a second one in a minute that trial takes 12 s, [as it once always did](../breaking-resignations.md).

| Option that lost | Why |
|---|---|
| Admit no large records, and hand over once the stream is empty | One record of 300 kB takes that link seconds. |
| Tell the successor to stand at once | It loses if the other follower has one entry more, and the old leader then has the best log. |
| Have the followers time a burst to each other | It needs a new message, and TCP's slow start hides the difference between distant voters. |

**Wrong guesses.** The first cure timed only the leader's own log, and never acted. The records were waiting on their way *to* the leader, so each status now says how long its sender's have. Those statuses were a second late too.
Its times were also multiples of the election timeout, which is 500 ms between regions.

These are the finder's workloads, in one run each.

| | 62735a4c | Now |
|---|---|---|
| 100 ms apart, 2 Mbit/s for 36 s: needless retries at the others; a late notice | 430 to 10,110, in three runs; in two of them | 2; none. Freshness p99 was 2.3 s. |
| 70 ms apart, three leaders on 1 Mbit/s in turn: needless retries | 681 | 46, before a status's age was counted |

**Cost.** On links that are all narrow there is one election a minute, and waiting records are sent again. `TestAHaltPassesABacklogOfRecords` allows no election on such links, and passes as it ends within the 10 s after a start. A burst between distant voters may also set one off. That was not measured.

**Tests.** `internal/raftlog/protocol/resign_test.go`.

## What is left

Between distant voters it takes about 2 s to resign, which can still break Isolation for a moment. A leader stays for a minute if its link narrows during its trial, and for up to 10 s after an outage.

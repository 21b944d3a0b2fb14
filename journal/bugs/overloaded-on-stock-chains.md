# At peak on stock chains, a rollback could cause `overloaded`

**Who found it.** A model, while timing `stock-peak.yaml --agents` for 60 s, with 3 cores a validator.

**How it showed.** Some 110 to 160 checks broke `no-retry-for-a-spare-node`. In the two runs whose first violation was printed, they got `retry/overloaded` at 51.5 s, just after a rollback's notice.
It showed in one run of three at cf3234a8, and in two of six since. One of those had a quiet host. It showed in none of three at 12f1ce31. No answer was wrong.

**The cause.** A stream's queue counted as overloaded once it had been busy for 100 ms without a break, however little it had been sent. It then refused all beyond 15 ms of work, or 1,024 messages.
Checks wait over a second for a rollback's proof, and are all decided again at its notice, while the rebuilt blocks are hashed. That is such a spell.
The judge applies that rule only beside a faulty node, which is why it showed at the workload's second rollback.

Six runs of that workload, with four rollbacks each, logged every spell of over 50 ms. They had 15 cores of a quiet virtual EPYC. Those that were printed came 10 s apart, as the rollbacks did, and at the notices' part of the second.
Six lasted 107 to 135 ms. In those a queue decided 4,200 to 13,100 messages, with 2,000 to 6,300 waiting at most. **None of the six runs refused a frame,** not even the three with the old rule.
So the spells are measured, and that they caused the refusals on the slower machine is inferred. The test shows that such a spell does so under the old rule.

**The cure.** After 100 ms, a queue is overloaded only if it has been sent 16,384 messages, and what waits would take over half a second. Any spell of a second is still an overload.
The first try had only the count, as the rule for a stream's socket has. The measured spells came too near to it.

**The same mistake elsewhere.** A long POST was refused once its key had queued for 100 ms. In those runs, 800,000 checks a second in batches of 100, on 3 cores of 4, had 8 to 992 batches refused in 21 s.
A key must now have queued for a second the first time, and for 100 ms while that keeps happening. That change was not timed.

**Cost.** A client that is a little over its share, or sends JSON, is late for up to a second before it is refused.

**Tests.** `TestAQueueThatHasOnlyStalledRefusesNothing` and `TestAnAccountStaysQueuedOnlyAfterLongerThanAStallTheFirstTime`.

# Witnesses: what a verdict must have heard

A *witness* was our word for a reading of a chain's head, or of settlement's, that bears a block out. [Several nodes](nodes.md) has since
replaced it with the rule for when a block stands, and has removed the shortcut for slow witnesses. The part about settlement still holds.

## The problem

The agreed state says what the chains showed when somebody last reported. A verdict also needs to know that this is still
so. The first design gave each block one witness: its chain's head or, once it is posted, settlement's.

That has a hole. I saw it while writing the validator, and left it, reasoning that a sequencer switches to its settled blocks
at once. The independent audit staged a node that does not, and got two wrong answers:

- A batch displaces a published block, and the chain's node goes on serving the old one. A log of the settled block was called
  invalid 708 times, and its sound consumers were refuted, which is for ever. It also happened with no link cut, just after all
  validators restarted, when a refutation reached the log before settlement's news.
- With settlement unheard, the displaced logs stayed valid without bound.

## Decision

Settlement outranks the chain, so it is a witness of everything unposted.

- Invalid by comparison, for a check or a block, also needs settlement's head, read since, and already in the agreed state.
- Valid below cross-safe needs the same within 8 s.

## The price, and the option not taken

While no validator can reach settlement, a forged message cannot be told from one that consumes a settled rival. The promises
want the first reported within 10 s and the second never. Nothing can do both.

Refuting after 8 s without settlement would keep the deadline, and be right nearly always. It was not taken: a fault may cost
time, but never a right answer. Waiting does little harm, as the forged block never reaches cross-unsafe, and after 8 s no
unposted log is valid anyway. Rollbacks and cycles do not wait for settlement.

## Batches and slow witnesses

A JSON-RPC batch is answered as a whole, and at ten times the load nearly every batch holds a forged or cross-safe check, which needs
a poll. So the slowest chain node set every check's latency. Now, if fewer than half of a request's checks wait, they get only three of
the endpoint's best round trips. They come back as retry, and the client asks again at once, with them alone.

The same run showed 4.7 million answers of "unconfirmed" among 25 million valid. Most were for blocks whose sources were still being
digested, which no validator could vouch for, yet the reason told the client to try the other eleven. Those now say "not seen", and a
client stops after three unsure validators: 0.25 million. With the two changes, the sharing by weight and a fairer placing of the chain
nodes, a 60 s cut of `scale.yaml` went from a p99 of 236 ms to 81 ms (single runs; checks that were not told to wait).

Neither of those two runs passed. In the first, a returning validator [ran out of file descriptors](sharing-the-work.md#a-validator-that-returns).
In the second the judge flagged stale answers, 50 to 115 ms after a notice. That run stated a clock error of 50 ms, and the machines' clocks, measured
afterwards, were up to 98 ms apart. Later runs set the clocks first and stated 20 ms or less, and none of those with shared digesting was flagged.

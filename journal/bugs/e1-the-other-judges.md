# E1, E3, E4: what the gate's model, Meridian's judge and the audit let pass

A separate model's review found that each of them excused things that the promises do not. [The simulation has its own entry](e1-the-simulations-excuses.md).

The rule now is the same for all. A broken promise is put down to an open bug only if the history shows that bug's very cause, and no more lateness than it explains.
It is then reported under the bug's name in the README, and is never counted as clean. Anything else fails.

## The gate's model

It counted four kinds of gap without failing, two of them for any length of time. Its clocks also began again whenever a cause changed its form, and ran for a low head only on a validator that had watched throughout.

| Before | Now |
|---|---|
| A low head, and the rival that followed it, each had 10 s. | A dropped block has one clock. It begins again only where the promises say: if the low head, or the agreed one, rises. |
| A low head was timed on each validator since its last restart. | It is timed while any validator hears the node. |
| A chain was astray only once its posted block was agreed. | From when that is on settlement. |
| A chain that never took a posted block earned the wait for slow settlement. | It earns nothing. |
| A wrong message was timed only while its source block was agreed, and was dropped after 30 s. | It is timed for as long as it is wrong, and stays until then. A right one must be found. |
| With settlement out of reach, any block that its chain had left could fall. | Not one whose batch a running validator has read. |
| `make test` ran 40 histories. | 48, as before 83722f1. |

One thing is *weaker*. A low head's clock is longer by as much as settlement's `agree` healthy nodes trail each other, which is under 1 s: "A notice may trail the truth by the lag of `agree` healthy nodes."
With two nodes that trail by 0 and 0.96 s, and blocks every 250 ms, a low head takes a little over 10 s.

[`model_bugs_test.go`](../../internal/verdict/model_bugs_test.go) has the test of each bug's cause. Each gives one validator a little time, from the last moment at which the cause held it up.
The notice is late for that bug only while every validator that could give it is within such a time. Where several causes meet, the one that explains most gets the name.

**A mistake of its own.** The validators' clocks ticked one after another, so a peer seemed to answer 20 ms before it was asked. That put a low head's date off at each exchange, and failed about 1 history in 25.

**What it found.** Three new bugs, all cured: a suspended validator put off its peers' low head, a chain that had obeyed was sent back again, and a replica on a block that was only announced held a late consumer up. It also found further ways into six that were listed, and their rows in the README now say so.
[The record of runs](../test-runs-to-de916af3.md#the-gates-model-and-the-audit-since-ec86ea0) has the counts.

**Where it is weak.** The tests of the causes were written from the failures of about 12,000 histories, so new ones still fail now and then, and must be traced.
A breakage that makes a wait some seconds longer fails only 1 to 7 histories in 150. One that stops a low head's date from passing between validators failed none, and nor did one that ignores a batch that was seen. The directed tests guard those.

**Histories 10924 and 11354**, which failed at 83cfcd8, are C-restart, as their traces read. In the first, one validator had waited for settlement's next block and then lost its quorum, and the other had only just woken.
In the second, settlement's nodes had frozen, and the validators restarted five times in 11 s.

**Still not timed.** A chain that forks below its finalized head, as package `watch` finds that, and the model has no such part. A message whose source is final. A forgery while settlement is heard but not healthy.
Its consumers have no links, and its validators pass on no loan, so `Ruling.Closed` and hearing at two hops are left to the stories.

## Meridian's judge

| Before | Now | The pair of histories |
|---|---|---|
| A chain that never took a posted block earned the wait for slow settlement. | It is late, by the name C-slow-settlement, if the notice came within 2 s of that block. | "even if settlement is slow" |
| A notice could name a consumer that came after its source had returned. | All of it must be true of one moment. If only blocks on top of a rightly fallen one are newer, that is B13-held-notice. | "a notice takes a consumer that came only after its source had returned" |
| A block could be valid until it had waited 10 s for its source. | 8 s. | "a block that has long waited for a source is not valid even at local-unsafe" |

`report.json` has `open_bugs`, and a violation may have a `bug`. `meridian run` fails for those too, and so does `scripts/chaos.sh`, whose row says OPEN-BUG.
`TestChaos` and `make regressions` go on, and print that the seed is not clean. `TestAViolationIsPutDownToAnOpenBugOnlyByItsCause` has a near twin of each cause that gets no name.

Two rules about delays still stand aside while something else may cause the delay. The report counts those cases in `set_aside`.

**Chaos seeds 460206, 460014 and 460264** had late notices on a machine with up to 30 times more work than cores. Those records were not kept, so they cannot be traced. Each passed when it was played again,
and the two forgeries were refuted in 2.9 and 1.9 s.

## The audit

Its three wide allowances had been narrowed, but two could still last for ever, as they rested on the validator's own word.
`not-indexed` for a check of several blocks is now excused until 37 s after a start, and an abandoned chain's return may go unheard for 20 s. `audit/rules/allowances_test.go` shows both.

Its chains' nodes, links and clients still share one process, so it cannot kill or pause a node as a process. [The strict check](../../meridian/strict/README.md) does that.

## What had been cut without a record

- c557235 deleted two stories. `TestNode_ASequencersNodeThatRestartsBehindShowsNoLogAbsent` [is back](b8-sequencer-behind.md). The other, of a replica that brings a block back after a low head, is not: its replicas trail by over 1 s, which counts as lying.
- 25ced83 let chaos seed 400114, with three rounds, end as an invalid run, as an event may give up waiting for a leader. Every promise must still hold in it.

## Tests that were replaced

All of the above. Each is stricter, but for the low head's lag in the gate's model, [B14-judge](b14-judge.md), and `TestChaos` and `make regressions`, which no longer fail for the two bugs that the judge can name.

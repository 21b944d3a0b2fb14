# Leads that were traced, or did not repeat

Unless it says otherwise, each run is of 30ed157d, on real processes, with two cores for the whole network. That is far fewer than the first sightings had, so peak loads were scaled down.

## Retries beside a slow link: repeated

`one-slow-link-at-peak.yaml` was run with fewer messages and checks.

| Messages a second | validator-2 is | Cores in use, of 2 | Forbidden retries | Answered within 1 s | Median time to resume |
|---|---|---|---|---|---|
| 16,000 | slow | 1.67 | 340 | 98.2% | 3.1 s |
| 34,000 | slow | 1.93 | 14,106 | 88.4% | 5.2 s |
| 34,000 | dead for as long | all | not judged | 93.9% | 3.7 s |

Each row is one run, and the simulator was late in those with a slow link. The retries grow as the cores fill, and at 34,000 they came with no rollback. So the main cause is too little processor time, and it stays in the known issue E5.

Something else may add to it. At 16,000 the retries came after only one of the two rollbacks beside the slow link. During that one the healthy validator-0 called itself slow, having lost one race. By reading, it then overtakes nobody for 14 s,
and the validator that is really slow takes its share back, as only a minority may rest. No run has isolated that, and no cure was tried.

## Needless `unconfirmed` retries in storms: the checker's error

One storm of [`recorder.patch`](experiments/recorder.patch) gave 18 among 191,004 answers. A derived chain with one node rewound at 141.556 s, and built again at 149.732 s. The retries that the checker lists came from 149.563 to 149.726 s.
The node had then stood still for 8 s, so it was frozen, and the promises allow a retry. The checker takes the fault for over when the chain may build, and not when it does. The records of the first two storms are gone, so their cause is only inferred.

## `invalid` for a canonical log, just after a rebuild: not repeated

de916af3 showed it in three of four runs of `cascades-leader.yaml` on a busy machine. Six runs, two at a time, had no violation. `real-peak.yaml` needs more cores, and was not run.

## The audit's seeds 7 and 11: not repeated

`audit -seed 7 -times 6` played only the scenes in which settlement drops batches or takes other blocks, and every validator crashes or restarts. All 53 rules that it examined held, over 85 notices and 248,170 checks.

## Chaos

Seed 576405 had no violation in ten runs. With the gate's later cures, nor had seeds 610001 to 610012.

## Two that work as the manual says

- `belay status` at one voter says that all is well while another's file does not load. The list is one validator's view, and the other shows `config-ignored`. The manual now says to ask each.
- A reader with a stricter `auto_halt` halts the cluster as soon as it is made a voter. Any voter that has a limit halts the cluster, and new limits count recent notices.

## Traced elsewhere

[A starved cluster's late notice](bugs/unread-consumer.md), [a sequencer that rewinds and dies](bugs/rewinds-and-dies.md), and [the late derived seeds](bugs/late-derived-seeds.md).

## Logs called invalid that later became canonical

[The recorder](last-checks.md#the-recorder) saw that once. A chain had left a posted block, which was sound until its source rolled back. Its rival's logs were not canonical until then, so those answers were right.
`TestBatch_ARivalsLogIsInvalidOnlyWhileThePostedBlockIsSound` plays that history. No check that comes after the rollback is invalid, even before the notice.

# Mutants and judges after the cures

## The mutants

At f90aceca, tests noticed 515 of 534 breakages, and `make model` passed its 30 checks in 7 minutes of one core. The guards took 108 minutes of a core, so both scripts now try breakages side by side.

| The other 19 | What was done |
|---|---|
| 13 survived. Mostly a later cure refused the old test's scene first. | Each has a test in which its guard decides alone. One also quoted text that had come to stand twice, and is now two mutants. |
| `HasReadSettlement` in `awaitsReturn` survived. By reading, `Unposted` now implies it. | The mutant disables both, so it is weaker than it was. |
| Two no longer built. | They were mended. |
| Three were errors of the run: one test's output was binary, and the build cache lost a file. | Their tests notice them. |

`leftPlaced` no longer decides whether a chain is sent back, as the block must also be sound. Its mutant now shows only that the header is asked for.
The random histories alone notice a few of the core's mutants, which may therefore survive a run by chance.

## The simulation's excuses

A second reader found these too wide. No defect was planted to show what the narrower ones catch.

- A slow recovery was excused on any chain, and for any lack. Now each chain's lack is judged apart, and a derived chain excuses only what draws on it. No listed bug excuses a silent validator, a halt that stays, or a change of voters.
- The wait for a batch after one that came too soon had no end. It now ends a minute after the last fault.
- A restored cluster that waited for a dead derived chain, or for a dead chain's rivals, counted as clean. It now meets its known issue.
- Only two of CI's five searches had a bound on listed runs. All have one.
- The wait of a fast clock is the known issue `fast-clock`, with a marked test.

The mark on `TestIsolationFromVastChecksByManyKeys` now passes only if checks alone are late.

## A false alarm of the strict check

`rolling-upgrade` broke P84. A new cluster logs that it has activated its own release's rules, and the scene took that for the next release's. It now compares the rules' numbers.

## E5's load cases

Each run had five cores, and one for each validator. The two that fail are in `meridian/load_test.go`, and each failed in both of its runs. A much faster core may pass them.

| Fault | Messages; checks a second | Result |
|---|---|---|
| A slow link, and a rollback | 20,000; 5,000 | no forbidden retry |
| The same | 40,000; 10,000 | 559 |
| Every voter is down for 3 s | 2,000; 20,000 | a p99 of 6 ms |
| The same | 40,000; 40,000 | 1,006 ms |
| None | 40,000; 40,000 | 8 ms |

Ten times peak needs a whole machine, and has no test. Nor have the retries beside a sequencer that is cut off, which no workload repeats.

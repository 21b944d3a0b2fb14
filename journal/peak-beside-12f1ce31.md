# Peak beside 12f1ce31

Nothing at peak was to get slower. **Chains that announce their rollbacks are no slower, and their blocks are checkable sooner. Where a rollback must be proved, checks are slower,** and `fan-out` and `stock-peak` miss the promised 50 ms.

These are three alternate runs of 12f1ce31 and of a merge of 60027b17, 23f7348a and c0e334a2, which has nearly all of today's product. Each build had its own simulator. Each was the workload's first 60 s, with agents, on 16 virtual cores of an AMD EPYC of family 25 with no AVX-512. A validator had 3 cores, and two runs shared the machine.
All were valid, and the host withheld at most 13 core-seconds. One of `stock-peak`'s later runs [broke *nodes*](bugs/overloaded-on-stock-chains.md). Times are in ms.

| | | Check p99 | Wait p99 | Freshness p50 | Worst cascade | Validators' cores |
|---|---|---|---|---|---|---|
| `real-peak` | 12f1ce31 | 9.7; 8.8; 8.5 | 120; 121; 116 | 115; 117; 114 | 14; 9; 9 | 3.0; 3.0; 2.8 |
| | now | 9.2; 9.2; 8.7 | 67; 67; 63 | 72; 69; 64 | 8; 11; 9 | 2.8; 2.8; 2.8 |
| `heavy-blocks` | 12f1ce31 | 13; 11; 11 | 792; 784; 816 | 599; 611; 570 | 648; 422; 439 | 3.1; 3.1; 2.9 |
| | now | 16; 15; 17 | 947; 929; 929 | 387; 372; 368 | 1,169; 1,184; 1,189 | 3.0; 3.0; 3.0 |
| `stock-peak` | 12f1ce31 | 16; 16; 15 | 808; 824; 784 | 784; 769; 761 | 1,039; 957; 864 | 3.4; 3.3; 3.1 |
| | now | **59; 70; 64** | 1,215; 1,179; 1,179 | 682; 696; 689 | 1,898; 1,909; 1,902 | 3.2; 3.3; 3.3 |
| `fan-out` | 12f1ce31 | 4.9; 4.7; 4.6 | 95; 84; 91 | 30; 27; 27 | 364; 360; 358 | 1.6; 1.5; 1.4 |
| | now | **113; 643; 669** | 1,089; 1,468; 1,468 | 21; 22; 20 | 1,361; 2,366; 2,364 | 1.6; 1.6; 1.6 |

The slower rows are most likely the cost of [the wait for a rival's child](childless-rivals.md) and for settlement, which cured wrong answers. [The checks that wait for that proof](what-checks-cost.md) are over 1% of all.

They did not come with the work on overload. On a noisy EPYC with AVX-512, three alternate runs of cf3234a8 and b67309ec gave:

| | cf3234a8 | b67309ec |
|---|---|---|
| `fan-out`: check p99 | 140; 126; 643 | 123; 655; 124 |
| Its worst cascade | 1,375; 1,373; 2,363 | 1,375; 2,362; 1,368 |
| `stock-peak`: check p99 | 127; 115; 74 | 85; 84; 78 |
| Its worst cascade | 1,945; 1,911; 1,894 | 1,916; 1,901; 1,896 |

`fan-out`'s rollback at 55 s sometimes takes one more second, in both. That was [traced and cured later](bugs/second-rollback-waited-twice.md).

The OP Stack's single calls, JSON batches and the stream were not timed again.

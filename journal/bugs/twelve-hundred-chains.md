# With 1,200 chains, three validators fall behind and stay there

**Open.** The whole case needs about ten machines. `TestTwoValidatorsKeepUpWith1200ChainsWhoseFetchesTakeAQuarterOfASecond` is marked, and shows one limit that is enough by itself.
A validator has at most 64 fetches under way, however many chains there are. So three fall behind once a fetch takes 320 ms, and two at 213. It is not known whether the run met that limit, and a higher one was not tried.

**Who found it.** A model, in [a run on separate machines](../target-over-links.md) at a62ece5c.

**How it showed.** The load was `workloads/many-chains.yaml`, with no readers. Blocks were 1 to 2 s late in the calm, and cleared the first deep rollback in about 12 s. After the second they did not catch up.
The leader was killed at 81 s, and returned with an empty disk. From about 135 s no block became cross-unsafe. No answer was wrong.

**The cause** was not traced. Each validator had 5 to 6 busy cores of 8, up to 8 GB, and 16,700 open files of the 20,000 allowed. One lost 2.2 cores to its host, and logged hundreds of nodes as not answering.
Its link carried only 50 MB/s. Two things that may have been a part of it are cured, but the run was not repeated.
[Late polls started copies](late-polls-start-copies.md). And each plan looked at up to 128 blocks of every chain, under the lock that all fetches need: two minutes behind, a plan took 70 ms. The chains now share a bound, and it takes 11.
Those are one run each of a benchmark on busy cores, with three validators and with one. The test is `TestTheBacklogOfManyChainsMakesNoPlanLongerThanThatOf120`.
[The work for each chain](../work-for-each-chain.md) lists what still grows with the square of the chains.

# The validators' word to each other keeps narrow links full

**Open.**

**Who found it.** The simulation, in one of the first 120 seeds with [narrow links](../showing-overload.md). It was not tried on real processes.

**How it showed.** Six validators had links of 9 Mbit/s, and settlement made a block every 250 ms. The links were narrowed for some seconds. For the 14 s after that they stayed full both ways, commits took seconds, and a cascade missed its 10 s.

**The cause.** Bytes were counted by path. While a validator needs its peers' word, it asks each for `/word` 20 times a second. A reply lists every block of settlement that has been read and not yet recorded, and again those that each peer has named.
So the slower the agreed log, the longer the replies. They grew from 2 kB to 15 kB, and took up to 70% of the bytes between validators, which kept the log slow.

**Who can meet it.** It needs many unrecorded blocks of settlement, with batches, and links of a few Mbit/s. With blocks of 12 s there is one such block for every 48 of that run.

**To try.** Name each block once in a reply. Wait between askings in proportion to the last reply's bytes, though a notice that waits for the peers' word would then wait longer.

**Test.** None, as a seed draws another run after any change. Look for it with `make simulate SEED=6000000 SEEDS=1000`. A trace says how full each link is.

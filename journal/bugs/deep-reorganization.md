# After a deep reorganization, settlement was read ten times slower

**Who found it.** A model that was testing the core on real processes.

**How it showed.** Settlement had blocks of 250 ms and no finality, and replaced 3,000 of them. After 83 s three validators on three cores were still 1,400 blocks short, and another chain's recent log got retry.

**The cause.** Each block that had been read was looked up among those dropped, up to 32,000 times a look, and each lookup searched all 3,000.

**The cure.** The core keeps [a set](../../internal/safety/dropped.go) beside that list. The checkpoint is unchanged. The same case is level within 3 s, in one run.

**Test.** `TestDroppedBlocksKeepTheirOrderAndAreLookedUpWithoutASearch`.

**Cost.** The set is made again at each reorganization, and whenever finality rises.

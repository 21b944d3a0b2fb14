# D7: chains could take any amount of memory, or stop settlement, by posting

**How it showed.** A chain whose first block waited went on publishing and posting, and the core kept all of a million blocks. And two chains that each posted 786,432 hashes in one settlement block kept a validator with `memory_mb: 256` from ever reading it.

**Cause.** A posted block whose header had been read took none of its chain's room, whether it stood or had proved invalid. And a settlement block was read with every chain's hashes in memory at once.

**Cure.** A chain's batches stay on settlement while 262,144 of its posted blocks are not final, or 589,824 of its blocks have fallen and are remembered. The first reading of a settlement block keeps only enough of each chain's
hashes to know whether they fit in a record. A chain that does not fit is read again, alone.

**Tests.** `TestAChainCannotFillMemoryWithBlocksThatItPosts`, `TestPostedBlocksThatProveInvalidTakeBoundedRoom`, `TestTheBatchesOfManyChainsNeedNotFitInMemoryTogether`
and `TestBatch_VastBatchesOfSeveralChainsInOneBlockStopNoOtherChain`. The last is unchanged, but is built only without the race detector. With it, on a busy machine, the test's own node could not serve its 100 MB in time.

**Cost.** An honest chain of 2 s blocks meets the first bound after six days without finality. Its newer blocks are then retry until finality returns. A chain that meets the second stays there, unless finality
passes its fallen blocks. To forget them instead would let an invalid block return. When several chains' batches are left on settlement, a block is read once for each. `init`, `restore` and `chains add` still read all chains' hashes at once.

## What a separate model's review found

Nothing. A chain posted 120,000 hashes of junk while a voter was replaced, and its real batch was finalized a second later. The two large bounds were only read.

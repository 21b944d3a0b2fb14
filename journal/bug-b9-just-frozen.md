# B9: nodes that had just frozen caused a false notice

**How it showed.** In four ways, each with a source whose blocks take over 7 s, or that had rewound and built nothing.

**Cause.** Where the next block would come too late for the cascade's 10 s, Belay did not wait for it.

**Cure.** Rule 6 of [the gate's rules](read-or-unreached.md). A conflict waits for a block of settlement that comes a second after it was seen, unless the chain's own nodes show the posted block. **The source that has rewound is still open.**

**Tests.** The tests named `TestTwoWorlds…`. `TestTwoWorldsASourceFrozeAsItRewoundAndHasBuiltTheSameLog` is expected to fail.

**Cost.** The open bugs C-slow-settlement and C-slow-chain. With 12 s settlement, a conflict that its chain ignores takes about 12 s.

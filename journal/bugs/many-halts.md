# A restart after many halts was slow

**Found by** a model that was testing the core.

**How it showed.** After 6,000 halts, nearly all resumed, three crashed voters took 13 to 57 s to be ready. The promise is 15 s.

**Cause.** A restart applies the log again. Each halt and each resume copied every earlier halt twice, and the record of acts once. The table of what is halted was also filled once for each halt in force.

**Cure.** The halts and the acts are persistent lists, and each route enters that table once. [Applying those halts](../core-costs.md#halts) takes 0.09 s, where it took 7.5. In the first case, the three voters are now ready in 1.5 s.

**Test.** `TestAHaltCopiesNeitherTheEarlierHaltsNorTheActs`. Without the cure, the last hundred of 2,248 halts allocate 28 times what the first do.

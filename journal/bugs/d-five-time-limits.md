# DS6: a block that was read once might never be read again

**How it showed.** A model found it by reading 12f1ce31. A first reading of a block got a minute, which doubled to 16. A second got one minute, the index 10 s, a rehearsal 10 s, and a peer's copy 5 s.
On a full link the short ones failed together, and began again.

**Cause.** Each limit went by a read's age.

**Cure.** All of them, and those of the record of transfers, are now `intake.Within`. It ends a read only after a whole span with under 8 kB a second, or after 4 GiB.

**Test.** `TestAReadFailsOnSilenceAndNeverOnAge`.

**Left.** These still go by age: any exchange of fingerprints with a peer after 30 s, a peer's order for a reading after 2 minutes, a draft after 2 minutes, an agent's own sending after 1 minute, and the archive's reads and listings.

# A drill that listed one of three voters was refused

**Who found it.** A model that checked clients' records against the promises.

**How it showed.** `belay restore --drill` said "validator-1 has a quorum". The manual's remedy for that was `--drill`.

**Cause.** A drill passes over only the voters that its file lists at another address. It asks the rest at their real ones. The manual did not say so.

**Cure.** The manual now says to list every voter at a new address. The code is unchanged: the refusal loses nothing, and nobody has shown that a drill which leaves a real voter out keeps away from it.

**Test.** `TestRestore_ADrillBesideAServingClusterMustListEveryVoterAtANewAddress` shows the refusal and the remedy. It passes on the earlier code too.

# The status called a block unreadable after it had been read

**Who found it.** A model that traced `storm-812000001` of `make promises`. A chain's node was dead for 3 s. For 17 s after its return, the status said that one of its blocks could not be read, and offered a void.

**The cause.** A block that waits for a source needs a second reading. If that failed, the block kept the error for as long as it was undecided, though the next try had succeeded. The block may be sound.

**The cure.** A look at the block that meets no trouble clears it. It costs nothing. **Test:** `TestDiagnosis_ABlockThatHasBeenReadAgainIsNoLongerCalledUnreadable`.

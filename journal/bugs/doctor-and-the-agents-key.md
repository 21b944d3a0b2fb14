# `belay doctor agent` passed a wrong key

**Who found it.** A model, by reading.

**How it showed.** A validator serves a read with a wrong key as the public's. So the doctor passed a key that was mistyped, revoked or another chain's, and the first rebuild then failed.

**The cure.** It sends a declaration that links one chain twice. A validator tests the key first, and then refuses that as malformed, so nothing is recorded. Those of 12f1ce31 do the same, by reading.
The header `Belay-Wrong-Key` was not used, as it passes another chain's key.

**Test.** `TestDoctorTestsAnAgentsKey`.

# A repeated void felled the rebuilt block

**Found by** a model that was following leads.

**How it showed.** `belay void 901 2 --yes` lost its quorum, and said that it was safe to repeat. The repeat voided the new block 2.

**Cause.** The command looked the number up anew.

**Cure.** With `--yes` it needs a hash, whole or short. An unknown outcome names the hash to repeat with.

**Tests.** `TestAVoidThatIsRepeatedUnaskedSparesTheRebuiltBlock`.

**Elsewhere.** `keys issue` no longer says that it is safe to repeat. A second `keys revoke NAME` still ends a key that was issued under that name in between.

`TestAnOperatorVoidsAPostedBlock` and `TestCommandsTakeAChainsNameWhereverTheyTakeItsID` voided by number with `--yes`. The first now answers the question, and the second gives the short hash.

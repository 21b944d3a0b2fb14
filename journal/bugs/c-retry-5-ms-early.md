# C-early-freeze: checks got retry up to 5 ms before a chain's replicas were frozen

**How it showed.** A model that tested the promises found it in the strict check's run `five-9581300`. A sequencer's node died, and its replicas were healthy until their head was four block times old.
Checks got retry 1 to 3 ms before that. No client would notice, but Meridian's judge has no slack there, so fault runs failed now and then.

**Cause.** The support of all blocks is shared for 5 ms, and was worked out as of the end of that.

**Cure.** It is worked out for both ends. If they differ, it is not shared with later requests.

**Test.** `TestASharedSupportEndsJustAsTheNodesFreeze`.

**Cost.** The nodes' readings are gone through twice for each shared support. In the 5 ms before a node counts as frozen or unheard, each request works out its own.

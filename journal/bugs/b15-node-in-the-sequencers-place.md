# B15: a node that took the sequencer's place, and was behind, caused a rollback

**How it showed.** `belay nodes replace` put in a node that was one block behind, and stayed there for 8 s.

**Cause.** The agreed log knew the sequencer's node by its place, so the new one was taken to have shown all that the old one had.

**Cure.** The log knows every node by its URL. That also holds after a restart.

**Tests.** `TestNodeThatTakesTheSequencersPlaceBehindShowsNoRollback`.

**Cost.** Validators that know the sequencer's node by different URLs each record that it has shown a block. That is one more small record for each of them and each block.

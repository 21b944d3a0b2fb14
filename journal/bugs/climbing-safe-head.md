# A climbing safe head starved a chain's new blocks

**Who found it.** A model that was testing the core.

**How it showed.** An op-node derived a long batch, with the validators 70 ms apart. Its chain was told of a rollback after 25 s.

**The cause.** A safe head's record came before new blocks, and there was always another.

**The cure.** They take turns.

**Tests.** `TestCascade_AClimbingSafeHeadPutsOffNoNotice`.

**Cost.** None is known. The story does not fail every time without the cure.

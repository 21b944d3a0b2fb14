# The activation block's logs were messages

**Who found it.** A model that was comparing Belay with other projects' public bug reports.

**How it showed.** A log of a chain's first block at or after its activation was valid. So was a message that executed before its own chain's activation.

**The cause.** Only `timestamp < activation` was tested, and only of the source.

**The cure.** Both sides must be after the time. In the minute after it, the source's parent is looked at too. A rule by `block_time` was rejected, as each validator has its own. A block that executes a message is judged only by its timestamp, as a check names no parent, and the OP Stack puts no user's transaction in an activation block.

**Tests.** `TestOPStack_ALogOfTheActivationBlockIsNoMessage`, `TestOPStack_NoMessageExecutesBeforeItsChainsActivation`.

**What the cure broke.** With blocks under a second apart, every block that had the activation's timestamp was refused, and a sound consumer fell. A model that was recording clients' answers found it. The parent now decides for those too (`TestOPStack_ABlockThatSharesTheActivationBlocksTimestampSendsMessages`).

So it does for a block that executes a message, and shares the activation block's timestamp.

An activation block that came after the activation time could still execute messages. Its parent now fells it too. A check names no parent, so in that minute it gets retry until the activation block has been seen. Otherwise a sequencer that follows the guide would lose a block (`TestOPStack_NoMessageExecutesInAnActivationBlockThatComesAfterItsTime`). If the parent's header is unread, the timestamp still decides.

**Cost.** Logs of that minute get retry if no node or peer has their block's parent.

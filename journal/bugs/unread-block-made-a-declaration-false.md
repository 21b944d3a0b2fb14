# An unread block made an honest declaration false

**Who found it.** A model that was trying to break [the cure of drafts](draft-declared-the-wrong-block.md).

**How it showed.** A source replaced a block whose receipts Belay never got, and a log reappeared. A sequencer declared the hash that came with the log, as the guide says. Its block was invalid for ever, while its one message was valid.

**The cause.** A fallen block whose logs are missing counted as lacking the log.

**The cure.** A late declaration binds only if the fallen block is known to lack it. Otherwise the block's messages decide.

**Tests.** `TestDeclarationOfAnUnreadBlockWhoseLogReappearedInvalidatesNothing`.

**Cost.** A false declaration of a block that nobody has read goes unpunished, if the messages are valid.

# Two kinds of overtaken forkchoice were passed on

**Who found it.** A model that was reading the cure of [the abandoned forkchoice](agent-abandoned-forkchoice.md). Tests on fakes then showed both.

**How it showed.** An old call for a block that the node lacked was passed on. go-ethereum fetches such a block from its peers, and syncs to it. And a late call undid a sound block if the sequencer had used one token for both.

**The cause.** "The node only begins to sync" was taken for harmless. A head was dated by its token, which may be a minute older.

**The cure.** Any overtaken call is refused, unless its block is the head or the head's child. A head is dated by its token and the time for which the agent has known that token.
To demand a strictly newer token was dropped, as every rewind within a second of a block would then fail once.

**Tests.** `TestAnOvertakenForkchoiceStartsNoSync` and `TestATokenThatIsUsedAgainUndoesNoLaterBlock`.

**Cost.** A sequencer that keeps a token gets HTTP 503 for a rewind until it signs another. One that steers a sync gets it while the node's head is moving.

## A lead that was no bug

go-ethereum goes back to the parent to build a replacement. If the agent then gives up, it starts the sequencer with no reset of op-node.
That is right: it gives up only if the old block is to stay, and op-node then brings that branch back. If the chain has gone on with another block, nothing starts until the node has that one, and op-node is reset.
`TestAReplacementThatIsGivenUpOnTheParentLosesNoBlock` and `TestASavedOrderIsFinishedOnlyIfItStillHolds` show it.

# B-behind-its-rival: a node that restarted behind made a sound block invalid

**How it showed.** Seed 3001412 of the simulation, at 400eac2. A chain rolled back one block, and built another with the same log. Its only node showed that rival, and the rollback was reported.
Before the rival was agreed, the node restarted behind it for three seconds. A block that had consumed the new log was made invalid, for ever.

**Cause.** A late consumer falls if its source's nodes show that the height is not built again, and are not frozen. With no block time configured, a second's wait was enough. With one, any move counted
as the sign of life, even that of a node which is catching up. But a node that is behind shows no rollback.

**Cure.** Nodes that are on the very block where the rollback left the chain, announced or not, show only a low head, however they came there. So the consumer falls only once that has lasted 8 s.
Remembering the rival would not do: in that seed the validator went by a loan from a peer that had just restarted.

**Test.** `TestANodeThatIsBehindARivalOfItsOwnRefutesNoConsumer`.

**Cost.** On a chain with no block time that rewinds and builds nothing, a late consumer falls up to 8 s after the rewind, as on any other chain.

**What is left.** A node that stays behind for 8 s. That is B9.

## A second sending back

In history 100962 of the gate's model, a chain was sent back, obeyed, and posted another block. Its nodes had frozen on the rival, and it was sent back from that again. No block fell.
Nodes on a branch that is known to be dropped must be seen to move, but the core forgets the rivals of final blocks. Nodes whose head is the very block that the last notice named must now move too. History 122317 was the same.
`TestNodesThatStandOnTheRivalOfAFinalBlockSendNoChainBackAgain` shows it.

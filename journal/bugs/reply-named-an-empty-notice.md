# An announcement's reply named a notice that replaced nothing

Chaos seed 9561403, with agents, found it. An announcement kept a block out of the branch, and an operator voided that block. The chain announced it again, and the reply named the void's notice, which was empty.

The reply took its notice from the block's fate, and a void gives a fate to a block that is off the branch. Now it names a notice only if that replaced the blocks, and looks back for one that did.
To change the stored number instead would have needed new rules, and left the reply wrong until they were active.

`TestAnAnnouncementsReplySaysWhatItDid` has both cases of a void.

# A peer denied blocks whose marks it had yet to link

`TestArchive_ReplacingDisksKeepsARetiredChainsLogsThoughAnObjectIsDamaged` failed twice on a loaded machine, under `-race`: once
a validator was not ready in time, and once no disk had block 200 in the end. There were three faults.

| Fault | Cure | Test |
|---|---|---|
| Below a gap, a new disk asks for final blocks by number. A peer that had just started denied those whose marks it had yet to link, as all of de916af3's are at first. The new disk became ready without them. This was found by reading the code. | Until its own first walk reaches such a block, the peer answers 503, and is asked again. A walk waits only for one that is higher up, so no two wait for each other. | `TestANewDiskWaitsForAPeerThatHasYetToLinkItsMarks` |
| Each peer was asked twice for a block that it lacked: for the whole, and for damaged pages. On one core a new disk took about 4 s, against 2 to 3 s in de916af3. | A denial says whether the disk has a damaged copy. | `TestAPeerIsAskedOnceForEachBlockThatItLacks` |
| The story killed the chain once each disk had begun the first segment, which fills from the top. In two runs the fullest disk then had 120 and 113 (de916af3) of the 256 blocks. Block 200 is the 56th. Each new disk copied all that there was. | The story waits for the whole segment, and also asks about both of its ends. | |

The first guess was that the first fault had lost block 200. It cannot have: that story's marks have names, and every
walk has ended before a disk is replaced. The third explains the loss, but the loss itself was not seen again.

# Trying to break the cures for unsaved logs, overheard keys and stuck pools

A model that wrote none of the code had about twenty minutes and two cores. It found no loss and no wrong answer, and [one piece of wrong advice](bugs/an-abandon-advised-for-a-derived-chain.md).

## On real processes

Three voters with no archive followed two of Meridian's chains, at 20 messages a second, each at an address of its own in one network namespace.
After each step, a block that was not yet built had to be finalized. Batches came every 4 s, and were final 4 s later. This ran once.

| Step | Finalized after |
|---|---|
| An upgrade from cf3234a8, one voter at a time | 10 s |
| One voter returns with an empty disk, and another is then killed | 8 s |
| All are killed, and every index is deleted | 10 s |
| All are killed, two start, and the third is skipped | 8 s |
| A restore from a backup, with no log and no index | 12 s |

With the admin listeners on the machines' own addresses, `belay halt --config` worked, and so did the earlier release's `halt` and `keys issue`. The new `doctor` warned beforehand.
A key from another address counted as wrong, and the status said so. From the machine's own address it was taken.

## By reading

| Cure | Question | Answer |
|---|---|---|
| [Finality waits for a disk](bugs/no-room-anywhere.md) | Can the disk turn away, or prune, a block that is not final? | Only for lack of room. Blocks expire by finalized timestamps, and only archived segments are left to the archive. |
| [A fetched block's timestamp](bugs/spoiled-fingerprint.md) | Can a sound header count as spoiled for ever? | No. Both decoders pass the bytes that they hashed. |
| [Filling a block from the pool](bugs/a-message-that-the-pool-cannot-drop.md) | Can it seal a message that is not valid? | A block with messages is checked again once built. The other way takes only transactions that name none. |
| The remembered sum | Can a later flip give invalid? | A page is held against its own sum before it counts as differing. A flip in the block's identity or timestamp has it summed again. |
| A draft's checksums | Can an agent's false number or timestamp get in? | They are used only if their position is the verified header's. |

## Tests that changed since cf3234a8

Each is as strict as before, but for these.

- `TestDisk_LogsThatNobodyHasCostNoLevelAndInvalidateNoBlock` no longer demands finality with no disk, which is what the cure gives up. It demands it promptly after the abandon.
- `TestManyChecksThatLackTheirLogsAreWokenOnlyOnceThoseMayBeAbsent` no longer demands a wake on the usual timer while many are held. It demands one after each change that matters, and a backstop.
- In `TestCheck_AClaimWithTheTimestampThatWasMisreadIsNotValid`, the first look at the faulty voter shows little, as it has no quorum then. The later ones carry the test.

The simulation's stand-ins changed too. Receipts are read through the product's new transfers, so every seed plays differently. Where a world has no index files every block counts as saved, so those seeds do not try the wait for a disk.

The new tests that use real time were run with random pauses in the code. `TestALateCallKeepsItsConnectionWhileOthersHaveBeenRepeatedInVain` failed 4 of 40 times, as its first poll had only 50 ms. Its author had just mended that, and it then passed 40 times. None was run with the race detector.

## Left

- A proxy that passes bytes on with the PROXY protocol counts as having ended TLS. If it has not, and `listen.tls` is not set, keys are taken in the clear with no warning.
- If the pool's longer list has no message, the agent drops the valid messages of the node's own choice too. Transactions with high tips and gas limits could so keep messages out while any is stuck.
- The loop that begins second hashings now asks the disk whether blocks are saved, so a frozen disk may stop it.
- With no archive, a dead pod whose name no longer resolves cannot be skipped.
- Not run: readers, pruned nodes, an archive, containers, go-ethereum, an upgrade from 12f1ce31, and any real load.

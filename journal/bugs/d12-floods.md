# D12: where isolation fails under a flood

These were known from reading. Two are cured here, and [the index's key](d12-key.md) has its own entry.

| Flood | Cause | Cure | Test |
|---|---|---|---|
| One key, shown from 4,096 addresses, pushed other sequencers' addresses out of the class that is served apart. | All keys shared one list of addresses. | Each key has a list of its own, of 1,024. | `TestAKeyThatIsShownFromManyAddressesPushesOutNoOther` |
| A block's many old messages delayed other chains' old messages. | All digests had one account in the lanes that fetch old blocks. | Each consuming chain has its own, and they take turns as keys do. | `TestABlocksManyOldMessagesDelayNoOtherChains` |

**Cost.** A key that is used from more than 1,024 addresses makes its oldest ones strangers again. Chains together may have twice as many old blocks being fetched as one.

The rest stayed open then. [Later work](#later) cured one, and narrowed the other.

- **D12-connections.** A key can be read only once its connection has been set up. Until then a sequencer cannot be told from an attacker at its address, and the kernel's queue is served in order.
  A cure needs a faster way to accept, or a listener for keys alone. Neither helps against a flood that is faster still, from the same address: whichever connection is reset, it is the sequencer's in one world.
- **D12-bodies.** To bound the kernel's buffers would slow large requests over long links, and the missed p99 is a matter of speed. The timed attacks fail only now and then, so they cannot be marked. Nor can the flood of subscriptions, which missed the p99 in one run.
  The 64 kB that the test asks for were tried on plain sockets, even over loopback. A request and a reply of 200 kB then took 335 ms in place of 0.3, and of 4 MB 7 s in place of 15 ms. That would break the promised p99 with no flood at all.

## Later

**D12-connections is narrowed.** `listen.agents`, which keyed clients call, shared its paces and its turns with `listen.rpc`. So a flood on the one kept a sequencer at its address out of the other, and closing the second port to the public did no good.
Each port now has its own. `TestAFloodOfConnectionsKeepsNobodyOutOfTheOtherPort` shows it; no flood was run for it. A flood on the sequencer's own port, from its own address, is still open: before the handshake, nothing that a stock client sends tells the two apart.

**D12-bodies is cured by counting, and not by shrinking.** Four times a second, the listener asks the kernel what each socket holds, and lends that to its client from a budget of 128 MB for keys and as much for the public.
A connection that is beyond its client's share twice in a row is reset. One that has yet to make a request never is, as it could be a sequencer's. An honest client's buffers still grow as the kernel likes.

The cost is a system call for each connection at each count. The bound is soft by half a second of the link's bytes, and leaves out what the kernel keeps of a closed connection.
`TestTheKernelHoldsNoMoreForAClientThanIsCounted` replaces the marked test, which demanded the 64 kB. In `TestIsolationFromVastBodiesThatNeverEnd`, on five cores, a sequencer's p99 was 23 ms before and 15 after, in one run each.
The validator's own memory there, 1,297 and 1,234 MB, is Go's heap, and within the twice `limits.memory_mb` that the manual asks for. The kernel's was not measured.

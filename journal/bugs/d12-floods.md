# D12: where isolation fails under a flood

These were known from reading. Two are cured here, and [the index's key](d12-key.md) has its own entry.

| Flood | Cause | Cure | Test |
|---|---|---|---|
| One key, shown from 4,096 addresses, pushed other sequencers' addresses out of the class that is served apart. | All keys shared one list of addresses. | Each key has a list of its own, of 1,024. | `TestAKeyThatIsShownFromManyAddressesPushesOutNoOther` |
| A block's many old messages delayed other chains' old messages. | All digests had one account in the lanes that fetch old blocks. | Each consuming chain has its own, and they take turns as keys do. | `TestABlocksManyOldMessagesDelayNoOtherChains` |

**Cost.** A key that is used from more than 1,024 addresses makes its oldest ones strangers again. Chains together may have twice as many old blocks being fetched as one.

The rest are open, and each has a test that is expected to fail.

- **D12-connections.** A key can be read only once its connection has been set up. Until then a sequencer cannot be told from an attacker at its address, and the kernel's queue is served in order.
  A cure needs a faster way to accept, or a listener for keys alone. Neither helps against a flood that is faster still, from the same address: whichever connection is reset, it is the sequencer's in one world.
- **D12-bodies.** To bound the kernel's buffers would slow large requests over long links, and the missed p99 is a matter of speed. The timed attacks fail only now and then, so they cannot be marked. Nor can the flood of subscriptions, which missed the p99 in one run.
  The 64 kB that the test asks for were tried on plain sockets, even over loopback. A request and a reply of 200 kB then took 335 ms in place of 0.3, and of 4 MB 7 s in place of 15 ms. That would break the promised p99 with no flood at all.

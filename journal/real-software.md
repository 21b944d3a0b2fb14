# Testing with software that we did not write

The simulated chains and the validator were written together, so a shared misreading of Ethereum's JSON-RPC would pass every test.

**Which node.** go-ethereum can be linked into a test, or run as `geth`. We run the command, pinned in `tools/geth`, because it is what
operators run, and because its database and network stack then stay out of Belay's module. The price is one build: 6 CPU minutes cold.

**Who makes the blocks.** The simulated beacon chooses finality itself, and it and the Engine API both build from the transaction
pool. After a rewind go-ethereum puts the undone transactions back there, so a "rebuilt" block would consume the doomed message again.
The tests and `examples/rebuild` rewind with `engine_forkchoiceUpdatedV3`, and seal a given list with `testing_commitBlockV1`.
A real sequencer meets the same trap, so the integration guide names it.

**What it found.** We expected trouble with headers, typed receipts, anchors at genesis, or receipts of blocks just dropped. There was
none: the validator followed real nodes unchanged. The faults were at the edges:

- viem can subscribe only by `eth_subscribe`, and drops any notification but `eth_subscription`. Both names are now served.
- `belay init` gave voters on 127.0.0.1, .2 and .3 the same admin address, so only one could have started.
- `$BELAY_ADMIN` outranked a typed `--config`, so `belay halt` could have halted the wrong cluster. Now it does not.
- The demo's ports and messages differ on each run, so a README could not show a working check. `meridian up` now writes them to `env`.

## Real nodes that fail

Three tests put stock geth through what the simulator only imitates: `go test ./test/e2e -run 'Killed|Sibling|ThreeReal'`. The first two fail with the build from before
[several nodes](nodes.md). All three passed four times of four on two cores that also ran a busy loop, on a busy shared machine.

- **After SIGKILL, geth comes back at the block at which it last stopped cleanly.** If it never has, that is genesis, and it then switches to snap sync and refuses
  new blocks from the Engine API. So the tests restart it cleanly once first. It also ignores blocks that it once had, until it is told that its present head is the head.
- **The sibling test cannot be sure of its own premise.** Belay spares a block whose rival stood for under 50 ms, and a busy machine may take longer between two calls to geth.
  So the test times them, and judges five rewinds that took under 50 ms. On those two cores, 10 rewinds of 30 took longer, and were not judged.

# Following a transaction

**The problem.** Belay thinks in blocks and logs. A user has only a transaction's hash, and asks after it just when the usual
way fails: once a block is rolled back, go-ethereum answers `null` to `eth_getTransactionReceipt`. It still serves that block by
the block's hash. `TestRealNodeNoLongerServesAnUndoneTransaction` shows both.

**No index.** The raw receipts that validators digest hold no transaction hashes. An index would need one more read of every block, and
at 100,000 transactions a second would grow by over 3 MB a second, for a question that few ask. So each question goes to the nodes, within
their ration for clients: where is the transaction, what does that block list, and what are its receipts? If the nodes know no such
transaction, the lists of the undone blocks are searched. The core already keeps those blocks' hashes.

**What is believed.** The header and the logs are verified by their hashes. Which receipt belongs to the transaction comes from the block's list of
transactions, and there were two ways to trust that. Only the second was built, so nothing here compares their speed.

| | For | Against |
|---|---|---|
| Check the header's transaction root | One node is enough. | It takes every transaction's body, and an encoder for each type. go-ethereum has none for the OP Stack's deposits, which are in every block. |
| `agree` nodes give the same list | It works for any type, and reads only hashes. | A chain with one node is taken at that node's word, as it is for its head. |

**Who pays.** One receipt can be verified only with all of its block's, so a short reply may cost megabytes. Charging the time taken, as
`belay_exposure` does, would let one silent node stop the public's other metered calls, which go one at a time. Lookups have four places of their own
in each class, and are charged 1 ms and 10 ns for each byte read. Those prices are estimates, and were not measured.

**How long.** With blocks of 32,000 transactions, three simulated nodes and one validator on a busy shared machine, six first lookups took 371 to 721 ms.
Five repeats took 116 to 191 ms, and the sixth got retry. Such a block's receipts spend a node's ration for several seconds, so a chain that busy allows under one
new lookup a second on each validator. That ration also serves checks without a key, of old messages that must be fetched. Digesting and keyed checks do not draw on it.

**A wrong guess.** A search of many blocks outruns the ration of 20 reads a second. Remembering each list seemed enough, since every retry would get further.
But each retry begins by asking where the transaction is. A client that retried eagerly spent the whole ration on that, and a search of 45 blocks had not
ended after 60 s. Now a lookup that has begun waits up to a second for its later reads, and that test takes under 2 s.

**A notice's transactions** are found by following parent links down from each chain's last replaced block. That needs only the notice, so it
works after the core has forgotten the blocks, and any validator can take up the cursor. The price: below a block that the nodes have dropped, that chain's cannot be listed.

# Compact receipts, and hashing near its limit

The target has 1.2 million logs a second. Read as raw receipts in hex, a log took 1,100 bytes on the wire, and about 2,800 ns with its node's share.
Its Keccak permutations alone need about 370 ns with AVX-512: 4.7 for the leaf, 0.3 for branches, 2 for the payload, 1 for the log hash and 1 for claims, at 42 ns each.

All figures here are rough: single runs on one core of a busy AMD EPYC of family 26, from `BenchmarkFrame`, `BenchmarkCompactReceipts`, `BenchmarkChecksums`, `BenchmarkKeyed` and `BenchmarkReceipt`.

## The format

| Codec | Bytes a log | Writing, ns | Reading, ns |
|---|---|---|---|
| An earlier throw-away: fields, dictionaries, and blooms hashed again | 174 | | 780 to 990 with all verifying |
| [Our own](experiments/compact-own-codec.patch): runs of zeros, sparse blooms, repeated openings of logs | 227 | 292 | 71 |
| **S2 over the receipts as the trie holds them** | 217 | 382 | 94 |

The wrong guess was that a codec which knows receipts would beat a general one by much. It saves 110 ns a log, or 0.13 core at the target, for 300 lines and a parser of hostile bytes. S2 won.
The throw-away is smaller, but it hashes 1.7 more permutations a log to rebuild the blooms. It also took only typed receipts with no further fields, so no deposit or legacy transaction.
With S2 the expanded receipts go through the same code as a node's, so the two routes share every rule.

S2 then proved to be deprecated. On a whole block and a much busier machine, S2, Snappy and MinLZ gave 217, 217 and 210 bytes, took 670 to 840 ns to write, and 280 to 350, 330 to 380 and 235 to 290 to read.
The frames then used Snappy. go-ethereum already depends on it, every language has it, and MinLZ takes no block over 8 MB.

**They now use our own codec.** The table above timed one frame again and again, which flatters a general codec. See [the target](target.md).

The agent does not verify what it passes on. That would cost it five permutations a log, and each validator does it anyway. The price is that a node which sends false receipts, or a deposit from
before Canyon in its raw form, is found out by the validator, which then reads the nodes.

Twelve recorded blocks with receipts went through both ends as JSON: Ethereum from Cancun to Amsterdam, OP and Base from Bedrock to Jovian, and Arbitrum. All verified but Arbitrum's from before Nitro, which verifies by no route.

## Each change by itself

| Change | Before, ns | After |
|---|---|---|
| A validator reads compact frames, and not hex over HTTP (a log; the first figure includes the node) | 2,830 | 1,600 |
| Inputs of up to eight blocks are hashed in groups of one length, with the state in registers (a log) | 1,600 | 980 |
| The same, for one checksum with AVX-512; with AVX2 | 114; 219 | 64; 174 |
| A batch's scratch lists are pooled: 240 bytes of garbage a log, from 370 (a log; the machine was also quieter) | 980 | 735 |
| Hex is decoded with AVX2 (a receipt; `encoding/hex` takes 770) | 536 | 73 |
| Fingerprints go through the SHA instructions in one loop, where they overlap (each) | 96 | 35 |

An agent takes 930 ns a log, with the test's node. About half of that is the two ends of the socket.

## Not done

- A kernel of our own for AVX2. A round has about 190 vector operations, as AVX2 cannot rotate, so the library's 140 ns is about the limit of a shared core. That was a wrong guess: [ours](cost-of-a-log.md) later took a third less.
- Receipts over 8 kB are still hashed one at a time, in scalar code. Real blocks have few.
- Parsing RLP takes about 80 ns a log, and joining the parts 30.

# The archive

**Problem.** A week of fingerprints is 1.2 TB on every validator at peak, and 12 TB at tenfold. The default budget holds nine hours. Beyond that, one
check made a chain's node serve a whole block's receipts, so the target's history could not be run.

**Decision.** Each segment of 256 final blocks is written once to an S3-compatible store, and a lookup reads one page of it by range.

RESULTS

## Smaller decisions

**The object is not the disk's two files.** That was the first plan, for one format. But the disk's records are 101 bytes a block: 26 kB for each segment, and
366 MB for a week at peak. Either they are all kept, and memory grows with the history, or nearly every lookup first reads 26 kB. So each page
repeats its block's hash and time, and the table is only a count of logs for each block: 1 kB a segment, 15 MB a week. The pages have the same 32 entries as on disk, and the
price is 9% more bytes. This was computed, not built both ways.

**A tag, not a sum.** The disk's sums guard against accidents. Fingerprints are keyed, so a stranger could never make a forgery match, but with a
plain sum he could make a real log differ, and that is for ever. Each page and table has an HMAC of its bytes and its place.

**The listing is the only record of progress.** There is no manifest, lease or lock. The same blocks give the same bytes, so two writers do no harm, and a restart lists
the bucket and goes on. Validators are ranked for each segment, and the next steps in only once the number of missing segments has stood still for 15 s.

**The S3 library signs, and does not send.** `go test ./internal/bucket -run '^$' -bench . -cpu 2`, alternately, on a busy shared machine:

| Reading one page | CPU, µs | Allocated | Commit |
|---|---|---|---|
| minio-go's `GetObject` | 131 to 166 (six runs) | 20 kB | `236d84d` |
| A URL signed for each read, sent by fasthttp | 111 to 113 (three) | 15 kB | not kept |
| **A URL signed for each object, kept a minute** | **37 to 42** (three) | 0.1 kB | `cdef90f` |

The guess was that `net/http` was the cost. It was the signing.

**`fetching` is a reason of its own.** At first an old check got `not-indexed`, which sends a client to the next validator. So all three would read the same page.

**Expiry needs two clocks.** It went by a chain's highest block, so one block stamped in milliseconds wiped the index. Going by the finalized head is not
enough, as a chain can finalize such a block while others still consume its old messages. Now the machine's clock must agree too.

## Limits

- A damaged page is found only when it is read. Nothing scrubs the bucket.
- Whoever can write to the bucket can put back an object's earlier version. That matters only if a validator once archived a wrong reading and it was then corrected. A check of that
  log would be wrong until it is read again; no block would fall, as a refutation needs a second reading.
- A validator that misreads a block, and is never doubted or audited, archives its misreading.
- All chains' digests share one lane. A block with a million old messages slows the others' old messages, though not their fresh ones.
- The cache is in memory only, so a restart begins with two reads for each segment. The listing takes some tens of bytes a segment, and that alone grows with the history.
- A segment is assembled in a temporary file, outside the disk's budget: up to 350 MB at peak, and four at once.
- No cloud's store was tried, only versitygw behind a fixed delay. A real one has a tail, and limits the rate for each prefix. Reads are not hedged.

# Nodes behind providers and proxies

**Problem.** A review ran de916af3 against a mock gateway that behaved as hosted providers do. Belay took every HTTP error for a broken connection.
Six seconds of 429 from settlement counted as "unreached", and posted blocks were rolled back. A stranger could cause those refusals.

Each "before" below is from the review or from the same test with its cure taken out. Each "now" is the bound that the test asserts.

| Case | Before | Now |
|---|---|---|
| A second of refused polls, asked for in a loop | 334 requests, 332 connections | at most 8 and 2 |
| `debug_getRawReceipts` refused under HTTP 403, 20 blocks | 61 requests, 21 connections | at most 25 and 3 |
| 20 polls of a node 250 ms away | 41 connections | at most 10 |
| 500 headers, with batches of 20 allowed | 503 round trips | at most 100 |
| Clients with no key ask about a forgery | 172 and 179 polls a second | at most 35, of which 13 are the idle rate |
| Receipts refused as too large | the chain stops | read by transaction |

## Refusals as too many

Providers share no code. -32005 is a rate for one and a batch's size for another, so `ethrpc` goes by the status, a few codes and the words. A mistake towards "too many" costs only time.
A call that is held back gives the same error as the refusal. Otherwise the pause itself would look like an outage.

The review's trial cure only named the error. With a pause added, three things that had fallen back at once would never have ended: a limit on `debug_` methods alone,
on WebSockets alone, and on a batch that is larger than the whole allowance. So the next read begins with JSON, a refused handshake at an http URL holds back only handshakes, and a batch's size is remembered for each node.

A connection is kept after a 4xx, and not after a 5xx, when another node may be behind the proxy. `Retry-After` is capped at five minutes.

## Polls for strangers

An invalid or cross-safe answer needs a reading that is newer than the question.

| Option | Verdict |
|---|---|
| Say retry once the ration is spent | Not built: a stranger would deny every honest client without a key. |
| Lower `head_polls_per_second` | Not built: it slows sequencers and the gate too. |
| Wait for the next poll that the ration allows | Chosen. All who wait share it, so the cost is about 50 ms at any load. |

Polls leave half of the ration's burst, since lookups have no regular poll to fall back on. Clients with keys are bounded only by `head_polls_per_second`.

## Receipts that are too large

proxyd stops at 32 MiB by default, and the busiest chain's receipts are 85 MB at peak. Batches of `eth_getTransactionReceipt` are joined into what looks like one reply, so the decoder, its memory bounds and the root's check are shared.
The batches go one after another, and were tried only against a mock. A client's lookup never takes this path, as one question would cause thousands of calls.

## Pruned receipts

In the review, a node that kept 5.6 hours of a 7-day window stalled an honest consumer's chain, and `doctor` said nothing. `doctor` and `init` now bisect for the window's far end, and read receipts there.
It is a warning, because the index or an archive may have the logs.

## Compression was left out

The review found that one Base block's receipts shrink from 1.39 MB to 127 kB. But Go's gzip took 186 and 205 ms of CPU for 11.0 MB of generated raw receipts, and gave 2.2 MB.
That is 55 MB a second, so a node that compresses so would be slower on any link above about 350 Mbit/s, and would take 1.5 s for the busiest chain's block. No real provider was at hand to measure the gain.

## Compression, where it pays

It was added later, by those figures. A node is asked for gzip unless it has answered within 2 ms, or its chain's receipts have lately passed 8 MiB, which would take it 150 ms to compress.
A WebSocket cannot choose for each call, so it asks for deflate only over TLS. gzip was tried only against a mock, and deflate not at all.

## Headers

| Option | Verdict |
|---|---|
| A map of headers for each chain | Not built: one provider's token would go to the chain's other nodes. |
| A node as `{url, headers}` | Not built: `init`, `nodes add`, `chains add`, the agent and the agreed log would each need a new form. |
| After the URL's `#`, which HTTP never sends | Chosen. Every place that takes a URL already keeps it secret. |

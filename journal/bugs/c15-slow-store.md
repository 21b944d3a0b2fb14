# C15: a slow store made a forgery's notice late

**How it showed.** The store took 1 s for each read. A block had 8,184 old messages, one of them forged, and its notice took 18 s.

**Cause.** The peers and the nodes were asked only after a read had failed.

**Cure.** They are asked too for whatever a block still lacks after 1 s, however the store spends that time.

**Test.** `TestDigest_ASlowStoreDelaysNoForgerysNotice`.

**Cost.** While the store is slow, the nodes serve whole blocks' receipts, as they do while it is down.

## What a separate model's review found

Only pages that had a place in the store's queue of 8,192 were asked for elsewhere. With 16,368 old messages the notice took 16 s. Those that are turned away are now asked for too, and it takes 6 s
(`TestDigest_ASlowStoreDelaysNoForgeryBeyondItsQueue`, in `make attacks`).

## Tests that were replaced

None, but that test has moved unchanged to `make attacks`, with the other timed ones. Under the race detector, on a busy machine, even its quick store took 16 s.

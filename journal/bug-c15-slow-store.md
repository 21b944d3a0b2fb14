# C15: a slow store made a forgery's notice late

**How it showed.** The store took 1 s for each read. A block had 8,184 old messages, one of them forged, and its notice took 18 s.

**Cause.** The peers and the nodes were asked only after a read had failed.

**Cure.** They are asked too for whatever a block still lacks after 1 s, however the store spends that time.

**Test.** `TestASlowStoreDelaysNoForgerysNotice`.

**Cost.** While the store is slow, the nodes serve whole blocks' receipts, as they do while it is down.

## Tests that were replaced

None, but that test has moved unchanged to `make attacks`, with the other timed ones. Under the race detector, on a busy machine, even its quick store took 16 s.

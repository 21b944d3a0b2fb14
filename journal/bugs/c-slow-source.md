# C-slow-source: a forgery waits for a slow source to be read again (open)

**How it showed.** A testing model had a chain's nodes take 4 s over every request. A forgery of one of its logs fell after 11.3 s. In nine more runs, with three voters and a finalized source, eight took 4.1 to 6.8 s, and one 11.2 s.

**It breaks the cascade's 10 s.** A node that slow is not healthy while its chain builds, as it shows each block late, and the clock then stands still. But while the chain is idle and not yet frozen, the node has shown every block, and the clock runs.

**Cause.** Two validators [read the source block again](b-one-reading.md) before a forgery is refuted. On an open connection, with the header at hand, that is one request.
A new connection first asks for the chain's ID, and the header may be needed too. The nodes' logs show that slow replies make the validators open many new connections. The late run itself was not traced.

**Why it stays.** Fewer requests would only move the limit. If the receipts take over 10 s, a forgery and a sound message with a spoiled fingerprint look the same until they come. One must fall in 10 s, and the other never.

**Test.** `TestForgeryFallsInTimeThoughItsSourceIsSlowToBeReadAgain` has a node that answers polls at once, and takes 11 s over receipts.

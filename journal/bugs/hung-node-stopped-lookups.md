# One chain's hung node stopped lookups on every chain

**Who found it.** A model that was testing the clients of 12f1ce31.

**How it showed.** Two keys each waited for 12 deposits on a chain whose only node had hung. `belay_transaction` on a healthy chain then failed 10 times of 10 with one of those keys, and 3 to 5 times with a third.

**The cause.** A key had three slots for lookups, and all keys four. A read from a hung node kept one for 4 s.

**The cure.** Each chain has such slots of its own. A lookup takes one of those first, and then a common one, which it gives back after 200 ms. The tester's case then had no failure in 20, on real processes.

Slots by chain alone would have multiplied the CPU time of lookups by the number of chains. Refusing while a chain's nodes are unheard would miss a node that hangs only on lookups.

**Cost.** Lookups that work for over 200 ms are bounded only by their chain's four slots, and its nodes' ration. Each hung chain can still delay others' lookups by some hundreds of milliseconds.
Searches of the record of transfers have two sets of slots for all chains, so a hung node can still delay `belay_undone`, and the report of old deliveries.

**Test.** `TestSourcesThatHangStopNoLookupAtAnother`.

# A wait for a block ended with a reply that was older than it

**Who found it.** A model that was testing the clients, at d86e8271.

**How it showed.** One user's `live` was held up on its way. The block was rolled back, and the client read the notice. A second user then began to wait for that block, and got `live`. Both clients did so.

**The cause.** Waits for one block shared the reply of any call, even one that was sent before they began.

**The cure.** A wait notes the number of the latest call, and only a later one ends it.

**Tests.** `TestAWaitIsNotEndedByACallThatIsOlderThanIt`, and the TypeScript client's test of that name.

**Cost.** A wait that joins a held call takes one more round trip.

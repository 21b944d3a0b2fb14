# E-seeds-that-differ: a simulated seed did not always repeat

**How it showed.** At 400eac2, 3 of the first 200 seeds gave two different runs at one commit. About one run in 1,500 breaks a promise, so CI could have failed with no change. Its test of repetition takes only eight seeds.

**Cause.** Go gives each loop over a map another order. Some of the validator's loops start or cancel goroutines, and the scheduler then drew among those in another order.

**Cure.** The simulation's build now checks types, and gives every loop over a map, and `maps.Keys`, `Values` and `All`, an order that follows from the run. The product is as it was.
The 200 seeds then gave the same counts in one process and in 200. The gate's model has no such loop: its 48 histories gave the same traces twice.

**Test.** `TestOnlyALoopOverAMapIsGivenAnOrder`.

**Cost.** The build takes a few seconds more. A loop over a map whose keys are pointers has no such order, and makes the simulation panic.

# A chain's forgeries flooded its source's node

**Found by** a model that was testing under stress.

**How it showed.** A chain published 16 blocks that each forged a final log of another, and did so again after each notice. The source's node served that block 1,790 times in 20 s. With a quota, checks of the source got retries.

**Cause.** A refutation needs two fresh readings of the source, and each forged block had its own, with no bound.

**Cure.** `source_readings.go` keeps readings that agree for 10 s. That alone would not stop a chain that forges another log each time, so new readings also have a ration, by consumer and source. The chain's next block has a second ration, so that it does not wait behind blocks that fall with it.

**Tests.** `TestIsolation_AChainsForgeriesDoNotEachCostItsSourceAReading` and `TestIsolation_AChainsForgeriesHaveARationOfItsSourcesReadings`.

**Cost.** Once a chain has spent its ration, a forged block behind one that waits can take about 5 s longer to be refuted. The ration counts readings, not bytes.

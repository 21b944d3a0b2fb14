# D-undated-anchor: an anchor with no timestamp made sound logs invalid

**How it showed.** A model that tested the core wrote a configuration without `belay init`, and left out an anchor's `timestamp`. It was accepted. Logs below the anchor were then invalid, and their consumers invalid for ever.

**Cause.** A message that is later than its chain's finalized head cannot be in a block below it. The anchor is the first such head, and its timestamp is the configuration's word.

**Cure.** A configuration is refused if an anchor above block 0 has no timestamp. The table of refused configurations in `internal/config/load_test.go` shows it.

**Cost.** A file that left it out must be given it. A second testing model found that a cluster which was founded with none then refused the corrected file, and could not start or be restored.
An agreed timestamp of 0 now matches any (`TestOnlyAnAnchorThatWasAgreedWithNoTimestampTakesAnother`). A third found that such a cluster kept the bug, so a head with no timestamp now rules nothing out (`TestAnAnchorWithNoTimestampRulesOutNoOlderLog`).

**What it does not do.** An anchor is trusted, like its hash. One that is typed with too low a timestamp does the same harm. `belay init` and `chains add` read it from the nodes,
and `belay doctor` and each start report one that the nodes contradict. A start does not refuse it, as any chain's nodes could then stop every validator.

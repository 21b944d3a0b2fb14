# The table of members began with `\nNAME`

**Found by** a model that was testing upgrades.

**Cause.** Cells came to be escaped, so that a key's name cannot steer the terminal. This heading had its blank line inside a cell.

**Cure.** The line is printed by itself.

**Test.** `TestAWrongKeyShowsInTheReplyAndTheMetrics`.

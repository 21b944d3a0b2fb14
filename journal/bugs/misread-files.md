# Files were silently misread

**Found by** a model that was testing as a user.

**How it showed.** All after `---` was ignored. `0200` was 128, `65.536` was 65, and the name `1.10` became `1.1`. A chain that was named as the ID of another had that one halted. `--after 010` meant 8.

**Cause.** The library reads one document, and types a scalar before it knows its key.

**Cure.** Numbers stay text until their key is known. A second document, a fraction, and a name that is the ID of another chain are refused. Flags read times and numbers as files do.

**Tests.** `TestNamesAndNumbersAreReadAsTheyWereTyped`, `TestAFileThatWouldBeMisreadIsRefused`.

**What the cure broke.** `public_cores: 0x2`, `4__096` and a number in a folded block had loaded, and were now refused. They load again.
A list on the command line may also have spaces after its commas (`TestAListMayHaveSpacesAfterItsCommas`).

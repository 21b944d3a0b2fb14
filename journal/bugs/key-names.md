# A key's name steered the terminal

**Found by** a model that was testing as a user.

**How it showed.** `belay keys list` printed an escape and a forged row.

**Cause.** Names were stored and shown as they came.

**Cure.** A name with a control character is refused, and every cell of a table is escaped.

**Tests.** `TestAKeysNameSteersNoTerminal`.

# D-quick-finality: a healthy node of settlement was called dissenting

**How it showed.** Simulated seed 1 at 0856020: a dead chain was never abandoned. `belay status` said that settlement could not be followed, and so advised no abandon.

**The cause.** A node dissented if it called more final than was agreed for over a second. Settlement there finalized a block every 250 ms, and its other node trailed by 300 ms.
So the first node was always a block ahead, though each of its claims was agreed within 300 ms.

**The cure.** The second is timed for one claim, and begins again when that is agreed. It costs nothing.

**The test** is `TestANodeThatIsOnlyFirstToShowFinalityDoesNotDissent`. It fails if the second does not begin again.

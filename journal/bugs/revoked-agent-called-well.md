# An agent with a revoked key was called well

**Found by** a model that was testing the connectors.

**How it showed.** After `belay keys revoke`, each of the agent's declarations was refused, and `belay status` said that all was well.

**Cause.** The refusal went only to the agent's log.

**Cure.** It is now a trouble in the agent's status. `belay doctor agent` still does not test the key, and an agent that declares nothing does not notice.

**Test.** `TestARevokedKeyShowsInTheStatus`.

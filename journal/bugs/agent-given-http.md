# `init agent` wrote `http` URLs for validators that serve TLS

**Found by** a model that was testing the clients.

**How it showed.** The new agent reached no validator until its file was edited.

**Cause.** The scheme was a constant.

**Cure.** It shares the commands' way to a listener's URL.

**Test.** `TestInitAgentGivesHTTPSURLsForValidatorsWithTLS`.

# A change that was called refused was in force

**Who found it.** A model that was testing the clients. The model that cured it found the same in a change that another had replaced.

**How it showed.** With a removed voter's URL first, 57 of 60 halts were said not to have begun, and 23 of those were in force. A gateway's own error also stopped failover.

**The cause.** The clients took one validator's refusal, and any unknown code, for the cluster's answer. A validator called a change refused if it was not in force a moment after its record.

**The cure.** A change goes to each validator until one takes it, and is refused only if every copy that was sent was. Only Belay's listed codes are definite, and none under HTTP 503. A validator says retry for a change that it has proposed, and that is not in force. A reader still refuses: with retry, a halt that is sent only to a reader would end as unknown.

**Tests.** `TestHaltAndResumePassARemovedVoter`, `TestRoute_ALevelThatWasSetAndReplacedIsNotCalledRefused`, `TestAChangeIsCalledRefusedOnlyIfEveryCopyWas`, `TestAGatewaysOwnErrorStopsNoFailover`, and `change.test.ts`.

**Cost.** In Go each copy opens a connection, as the pool may send a request twice. A refusal waits for every URL, and becomes unknown if one is silent.

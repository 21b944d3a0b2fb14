# A revoked credential could skip a voter, or found a cluster

**Who found it.** A model that was reading the admin methods.

**How it showed.** Two voters dropped a credential while the third was down. One died, and the other crashed. The third took `belay members skip` from that credential, where it would have refused a halt.

**Cause.** The other voters' word was heeded only on the way to the agreed log, and these two commands act with no quorum. A voter on an empty folder asked nobody, as its log names no voters.

**Cure.** Both methods call `rpc.Reauthorize` first. While the log names no voters, those of the configuration are asked.

**Tests.** `TestAccess_ACredentialThatWasRevokedSkipsNoVoter`, `TestAccess_ACredentialThatWasRevokedFoundsNoCluster`.

**Cost.** Either command may wait a second for voters that are not heard.

## A name given twice, and a founding

A voter that has missed a revocation, and reaches no peer, still takes that credential. Each admin method was read for what it can then do.

| It can | Why that is harmless |
|---|---|
| list the credentials' names, roles and fingerprints, and take a profile | It changes nothing. |
| send checks and other public calls without a ration | They get retry. |
| ask for any change, a backup or a token | Each confirms the log first, and looks at the credential after that. |

Two calls wait for the other voters after that look, and both let the credential in.

- **A skip** did not wait for most voters if it gave up too many to work. It counted names, so one name given twice passed for two, and the skip was then made. It now counts voters.
- **A founding** did not wait at all, and made a founder of the voter once the others had come. It now waits as a skip does.

**Tests.** The second case of `TestSettings_ALoneVoterKeepsNoSkipOfACredentialThatOthersKnowRevoked`, and `TestSettings_ALoneVoterKeepsNoFoundingOfACredentialThatOthersHaveDropped`. Each failed before.

# A revoked credential could skip a voter, or found a cluster

**Who found it.** A model that was reading the admin methods.

**How it showed.** Two voters dropped a credential while the third was down. One died, and the other crashed. The third took `belay members skip` from that credential, where it would have refused a halt.

**Cause.** The other voters' word was heeded only on the way to the agreed log, and these two commands act with no quorum. A voter on an empty folder asked nobody, as its log names no voters.

**Cure.** Both methods call `rpc.Reauthorize` first. While the log names no voters, those of the configuration are asked.

**Tests.** `TestAccess_ACredentialThatWasRevokedSkipsNoVoter`, `TestAccess_ACredentialThatWasRevokedFoundsNoCluster`.

**Cost.** Either command may wait a second for voters that are not heard.

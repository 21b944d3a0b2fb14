# An impostor on plain HTTP could order a rebuild

`belay init` gave agents `http` URLs. Whoever was on the path could have sound blocks replaced, hide a halt, or read the chain's key.

| Option | Why not |
|---|---|
| Refuse `http`, and nothing else | [Tried](limits-of-the-agent.md#orders-in-the-clear). It left an operator to find certificates. |
| Have `init` turn on `listen.tls` with the cluster's authority | Every other client would need that authority. A cluster that exists would cut off its sequencers as it turned it on. |
| Serve HTTP and HTTPS on one port, by the first byte | It puts a guess on the path of every connection. |
| **A further listener, `listen.agents`** | Chosen. |

It serves the public API with the certificate that each validator already has, and `belay certs renew` already renews. Its connections share the public listener's room and accounts, so a flood gains nothing by using both.
`init` writes it, and puts the cluster's `ca.pem` in the agent's folder. An agent refuses plain HTTP off loopback, for every part that asks Belay, and `init agent` refuses a cluster that offers nothing else.

`TestInitDoctorStatusAndMetricsKnowAStockSequencersAgent` runs the written files, and then gives the agent another cluster's authority. `TestTheAgentRefusesABadFile` has the refusal.

The cost is a step at the upgrade, and a port.

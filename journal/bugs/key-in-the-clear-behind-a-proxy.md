# A key crossed in the clear behind the PROXY protocol

**Who found it.** A model that was reviewing [the rule about keys in the clear](overheard.md), by reading.

**How it showed.** With `listen.proxy_protocol` and no `listen.tls`, a key counted though its client had sent plain HTTP from anywhere. So did an admin token from the proxy's address.

**The cause.** Every named proxy was taken to have ended TLS, and so was any on the validator's machine. One that speaks the PROXY protocol usually passes bytes on as they are.

**The cure.** Such a proxy's header must say that the client spoke TLS, as version 2 can. Or both it and its client are on this machine. The admin listener reads no such header, so it takes no token in the clear from those proxies.

**Cost.** A proxy that ends TLS and does not say so now needs `listen.tls` behind it. Until then its keys are served as the public's, and the status warns. The manual had that setting only for a proxy that passes TLS through.

**Not covered.** A proxy that reads HTTP is still believed to take none in the clear. `X-Forwarded-Proto` is not used, as an inner proxy often overwrites it with `http`.

**Tests.** `TestAKeyCountsBehindThePROXYProtocolOnlyIfTheProxyHasEndedTLS`, and a case of `TestNoKeyOrTokenIsTakenInTheClearFromAnotherMachine`. No real proxy was run.

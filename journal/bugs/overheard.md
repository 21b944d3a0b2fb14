# Keys and admin tokens crossed the network in the clear

**Found by** a model that was listing the known bugs, by reading.

**How it showed.** The manual told every sequencer to send its key to `http://HOST:9650`. Whoever could read that network could then roll the chain back. And [an overheard `admin_issueKey`](a-replayed-admin-token.md) made a new key, if the first was revoked within a minute.

**Cure.**

- A key or a token counts only over TLS, from this machine, or from a proxy in `listen.proxies`. The safe way needed nothing new: `belay init` already opens port 9653, with the validator's own certificate.
- `insecure_peers` lifts the rule. It already lets that network rewrite the agreed log, and so issue keys. Meridian's runs across machines set it, and its namespaces have loopback addresses.
- A key is derived from the admin secret and the token that asks for it, if that token is for one request. A replay would make the same key, whose hash the agreed log keeps for ever, so every validator refuses it. Both clients add a random `jti`.

| Option | Outcome |
|---|---|
| Refuse the whole request of such a key | Not built. An upgrade would stop every sequencer's checks. It is served as the public's, the status warns, and an announcement is refused with the cause. |
| A setting for keys in the clear | Not built. Meridian also runs earlier releases, which refuse a setting that they do not know. |
| Demand `X-Forwarded-Proto: https` of a proxy | Not built. One that speaks the PROXY protocol cannot add it. |
| Have the clients refuse to send a key to an `http` URL | Not built. They cannot know of `insecure_peers`, or of a proxy on the way that adds TLS. |

**Tests.** `TestNoKeyOrTokenIsTakenInTheClearFromAnotherMachine`, and `TestAccess_AnOverheardRequestBringsBackNoRevokedKey`, which was marked.

**Cost.** A step in the upgrade, of which `belay doctor` warns. Until it is taken, a remote client with a key has the public's share and cannot announce, and a remote operator cannot halt. Issuing a key confirms the agreed log once more.
Keyed clients now pay for TLS, which Meridian's measurements do not.

**What it does not cover.** A key that has been sent in the clear is still in force over HTTPS, so the status advises a new one. To revoke it unasked would let one mistaken `curl` stop a sequencer.
The network can still alter the answers of a client that has no key and uses plain HTTP.

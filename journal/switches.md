# Switches that are off by default

Beside each such switch, the code says what it gives, why it is off, and when to turn it on. Where it gives no figure, none was measured.
Most of these switches do not buy speed, so no alternative was built or timed. They are off for one of four reasons.

| Why it is off | Switches |
|---|---|
| It needs something that only the operator has: a certificate, a key or an address. | `tls`, `listen.tls`, `listen.hosts`, `listen.origins`, `listen.proxies`, `proxy_protocol`, a chain's `sequencer`, `Options.TLS`, `Options.Key`, `--ca` |
| It can do harm, or hide it. | `insecure_peers`, `--force`, `--skip`, `--new-anchor`, the tag `crashpoints` and its variables, `--supervise` |
| It is slow, or needs root or a quiet machine. | The tags `invariants`, `disks`, `scenes` and `regressions`, `--isolate`, `--validator-cores` |
| It changes only what a command prints, keeps or waits for. | `--follow`, `--endless`, `-keep`, `-keep-going`, `-v`, `-trace`, `-update`, `BELAY_SHOW_BUGS`, the Go client's hook for every answer |

## What was not measured

- What TLS between validators costs, or what `insecure_peers` saves.
- What a key gains over no key in the same flood. [The flood tests](slots.md) timed only clients that had one.
- What `wait` gains over polling. [Its entry](waiting.md) has its cost.
- What the tag `invariants` costs, and what more the simulation finds with `-restores`.

No reason was recorded for leaving `auto_halt` and the tag `twoworlds` off.


## Checks

`verdict/{check,support}.go` and `validator/{check,inquiry,await}.go` became `internal/check`. `verdict` keeps `Observed`, which is about readings, and exports
four more names. The two types called `Question` became one. The traces of seeds 1 to 24 were the same, byte for byte, as at 36048932.

## The peers' word

`validator/{word,canvass,hearing,moves}.go` became `watch.Exchange`, beside the watchers whose evidence it carries. Asking a peer went to `cluster.Asker`, as a restore needs it too.
`rivals.go` only words a question for the operator, and went to `diagnosis`. The traces of seeds 1 to 20 were the same, byte for byte, as at c40b89b6.

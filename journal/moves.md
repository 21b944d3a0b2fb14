
## Checks

`verdict/{check,support}.go` and `validator/{check,inquiry,await}.go` became `internal/check`. `verdict` keeps `Observed`, which is about readings, and exports
four more names. The two types called `Question` became one. The traces of seeds 1 to 24 were the same, byte for byte, as at 36048932.

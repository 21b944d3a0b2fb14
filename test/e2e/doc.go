// Package e2e holds the tests in which Belay meets software that it did not write:
// unmodified go-ethereum nodes, go-ethereum's RPC client, viem, and the README's
// own commands in a shell. Everything runs as a process, on loopback.
package e2e

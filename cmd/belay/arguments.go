package main

import (
	"strconv"

	"github.com/meridian-network/belay/message"
)

func parseChain(text string) (message.ChainID, error) {
	id, err := message.ParseChainID(text)
	if err != nil {
		return id, misuse("%q is not a chain ID, in decimal or 0x-hex", text)
	}
	return id, nil
}

func parseNumber(what, text string) (uint64, error) {
	base := 10 // so that a leading zero is not octal
	if len(text) > 2 && text[:2] == "0x" {
		base = 0
	}
	n, err := strconv.ParseUint(text, base, 64)
	if err != nil {
		return 0, misuse("%q is not a %s", text, what)
	}
	return n, nil
}

// chainFlag is a flag's chain ID, which is zero unless given.
type chainFlag struct{ id message.ChainID }

func (f *chainFlag) Type() string { return "CHAIN" }

func (f *chainFlag) String() string { return f.id.String() }

func (f *chainFlag) Set(text string) (err error) {
	if f.id, err = parseChain(text); err == nil && f.id == (message.ChainID{}) {
		return misuse("no chain has the ID 0")
	}
	return err
}

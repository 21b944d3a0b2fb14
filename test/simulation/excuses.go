package main

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// excuses are what the judge lets pass though the promises do not. Each hides a bug, and goes when that is cured.
var excuses = map[string]string{
	"reappear":    "frozen nodes hide a log that has reappeared",
	"newer":       "a notice names blocks that are newer than its moment",
	"newer2":      "a block is reported invalid after its source has returned",
	"afresh":      "a low head is timed again after a restart",
	"forgetshown": "a low head is not timed at all, if all who saw the higher one have restarted",
	"shortlife":   "the last 5 s of a validator's short life are not on the clock",
	"nevertook":   "a chain that never took a posted block is sent back only at settlement's next block",
	"belowfork":   "a refutation waits for settlement's next block, though its source has left only later posted blocks",
	"stillshown":  "a late consumer waits for a next block while the nodes show its invalid source",
}

// refusedExcuses is the value of -strict.
type refusedExcuses map[string]bool

var refused = refusedExcuses{}

func init() {
	usage := "make none of these `excuses`, with commas between. With \"all\" it makes none at all, but for any that follow a minus, as in all,-newer"
	for _, name := range slices.Sorted(maps.Keys(excuses)) {
		usage += fmt.Sprintf("\n  %-14s%s", name, excuses[name])
	}
	flag.Var(refused, "strict", usage)
}

// strict reports whether the judge must do without an excuse.
func strict(excuse string) bool { return refused[excuse] }

func (r refusedExcuses) String() string { return strings.Join(slices.Sorted(maps.Keys(r)), ",") }

func (r refusedExcuses) Set(list string) error {
	for _, word := range strings.FieldsFunc(list, func(c rune) bool { return c == ',' }) {
		switch name, kept := strings.CutPrefix(word, "-"); {
		case word == "all":
			for name := range excuses {
				r[name] = true
			}
		case excuses[name] == "":
			return fmt.Errorf("there is no excuse called %q", name)
		case kept:
			delete(r, name)
		default:
			r[name] = true
		}
	}
	return nil
}

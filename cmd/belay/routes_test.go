package main

import (
	"regexp"
	"strings"
	"testing"

	"github.com/meridian-network/belay/test/eventually"
)

func TestAnOperatorSeesWhatIsExposedAndContainsIt(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args ...string) []string { return append(args, "--config", path) }
	n.serve(t, with("serve")...)
	outcome{0, "No route has a level"}.eventuallyOf(t, with("routes")...)
	_, m := n.a.emit()
	n.b.consume(m)
	outcome{0, "A rollback or silence of chain 901 would cost the others most."}.eventuallyOf(t, with("exposure")...)
	outcome{0, "it depends on chain 901 block 1:"}.eventuallyOf(t, with("why", "902", "cross-unsafe")...)

	outcome{exitUsage, "unknown level"}.of(t, with("routes", "set", "safe")...)
	outcome{exitFailed, "has NOT been set"}.eventuallyOf(t, with("routes", "set", "cross-safe", "--to", "7")...)
	set := with("routes", "set", "cross-safe", "--from", "901", "--reason", "new")
	outcome{0, "All messages from chain 901 now need at least cross-safe."}.eventuallyOf(t, set...)
	outcome{0, "901 any cross-safe 1 to cross-safe at"}.eventuallyOf(t, with("routes")...)
	outcome{0, "setRoute"}.eventuallyOf(t, with("acts", "--json")...)
	wantMetrics(t, path, `belay_route_exposed_messages{from="901",min_level="cross-safe",to="902"} 1`,
		`belay_exposed_messages_from{chain="901"} 1`, `belay_exposed_messages_to{chain="901"} 0`)

	outcome{exitFailed, "not both"}.eventuallyOf(t, with("halt", "--chain", "901", "--to", "902", "--reason", "x")...)
	halt := with("halt", "--from", "901", "--to", "902", "--reason", "x")
	outcome{0, "of messages from chain 901 to chain 902 is in force"}.eventuallyOf(t, halt...)
}

func TestARouteThatAWiderOneOutranksIsSaidToKeepItsLevel(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	with := func(args string) []string { return append(strings.Fields(args), "--config", path) }
	background(t, with("serve")...)
	outcome{0, "at least finalized"}.eventuallyOf(t, with("routes set finalized --from 901")...)
	for _, level := range []string{"local-unsafe", "cross-safe"} {
		outcome{0, "still need finalized"}.eventuallyOf(t, with("routes set --from 901 --to 902 "+level)...)
	}
}

func TestASecondChainInOneFlagIsRefusedAndNotTakenForTheFirst(t *testing.T) {
	t.Parallel()
	for _, args := range []string{"halt --reason x --chain 901 --chain 902", "routes set finalized --to 901 --to 902"} {
		outcome{exitUsage, "takes one chain"}.of(t, strings.Fields(args)...)
	}
}

func TestAHaltTakesSpacesBetweenURLsAndItsAuthorCannotForgeALine(t *testing.T) {
	t.Parallel()
	path := newNetwork(t).shortFile(t)
	background(t, "serve", "--config", path)
	url := "http://" + load(t, path).Listen.Admin
	halt := []string{"halt", "--reason", "x", "--by", "ada\nAll is well.\x1b[2J", "--config", path}
	outcome{0, "is in force"}.eventuallyOf(t, halt...)
	outcome{0, "ada?All is well.?[2J"}.eventuallyOf(t, "halts", "--config", path)
	outcome{0, "is in force"}.eventuallyOf(t, append(halt, "--admin", url+", "+url)...)
}

func TestAChainsOwnerSeesItsThreatsAndSetsAnAgeThatNoBadOneChanges(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	path := n.shortFile(t)
	with := func(args string) []string { return append(strings.Fields(args), "--config", path) }
	n.serve(t, with("serve")...)
	_, m := n.a.emit()
	n.b.consume(m)
	outcome{0, "Chain 902 would lose blocks if chain 901 rolled back"}.eventuallyOf(t, with("exposure --to 902")...)
	outcome{0, "Chain 901 depends on no other"}.eventuallyOf(t, with("exposure --to 901")...)
	outcome{0, "No cascade has reached chain 902"}.eventuallyOf(t, with("routes what-if --to 902")...)

	outcome{0, "All messages to chain 902 now need an age of 12s."}.eventuallyOf(t, with("routes set --to 902 --min-age 12s")...)
	for age, why := range map[string]string{
		"12": "with its unit", "1.5s": "whole seconds", "-2s": "whole seconds", "25h": "at most 24h", "soon": "with its unit",
	} {
		outcome{exitUsage, why}.of(t, with("routes set --to 902 --min-age="+age)...)
	}
	outcome{exitUsage, "give a level, --min-age, or both"}.of(t, with("routes set --to 902")...)
	outcome{exitUsage, "--min-age 6s"}.of(t, with("routes set 6s --to 902")...)
	outcome{0, "any 902 cross-unsafe 1 12s to an age of 12s at"}.eventuallyOf(t, with("routes")...)

	issuing := launch(t, with("keys issue b --chain 902")...)
	issuing.wait()
	env := []string{"BELAY_KEY=" + regexp.MustCompile(`belay_\S+`).FindString(issuing.said.String())}
	asOwner := func(want outcome, args string) {
		t.Helper()
		all := append(strings.Fields(args), "--rpc", "http://"+load(t, path).Listen.RPC)
		eventually.Succeeds(t, func() error { return want.mismatchOf(launchWith(t, env, all...)) })
	}
	asOwner(outcome{exitFailed, "needs the key of chain 901"}, "routes set --to 901 --min-age 4s")
	asOwner(outcome{exitUsage, "give it as --to"}, "routes set --min-age 4s")
	asOwner(outcome{0, "still need an age of 12s"}, "routes set --to 902 --min-age 4s")
	outcome{0, "by key:b"}.eventuallyOf(t, with("routes")...)
	outcome{0, "now have no least age"}.eventuallyOf(t, with("routes set --to 902 --min-age 0")...)
}

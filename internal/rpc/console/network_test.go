package console_test

import (
	"errors"
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/meridian/meridiantest"
	"github.com/meridian-network/belay/message"
)

// The network is a line, 901 → 902 → 903, beside 904, which consumes nothing.
// Chain 903 ignores notices, so it goes on owing its rebuild.
func TestOperatorFollowsARealRollbackAndHalt(t *testing.T) {
	network := meridiantest.Up(t, "testdata/line.yaml")
	validator := network.Validators[0]
	p := open(t, validator.RPC)
	p.until(`all("[data-chain]").length === 4 && text("#summary").includes("3 of 3") && text("#banners") === ""`)

	// Before anything falls, the first block after the anchor shows what it holds up.
	p.click("[data-chain='901'] .cross-unsafe")
	p.until(`text("#block").includes("not yet posted") && text("#block").includes("on 3 chains")`)
	p.click("#block a[href^='#exposure']")
	p.until(`text("#cascade").includes("Imagined rollback") && all("#cascade .fall").length === 3`)
	p.screenshot("exposure")
	p.click("#cascade-title a")
	p.until(`/chain 901.* of 2 chains/.test(text("#costliest")) && /902.*903.*local-unsafe/.test(text("#routes"))`)

	network.Inject(t, "{do: rollback, chain: 0, depth: 200}")
	p.until(`text("#notices").includes("Rollback")`)
	p.click("#notices a[href='#notice/1']")
	p.until(`text("#cascade").includes("consumed from 902") && !text("#cascade").includes("904")`)
	p.until(`text("[data-chain='903']").includes("rebuild owed") && all("[data-chain='903'] .fallen").length`)
	p.until(`all("[data-chain='902'] .rebuilt").length && !all("[data-chain='904'] :is(.rebuilt, .fallen)").length`)
	p.click("#cascade .hop:last-child .fall a")
	p.until(`text("#block .standing") === "invalid" && /chain 903.*chain 902.*chain 901.*Rollback/s.test(text("#block .path"))`)
	p.screenshot("rollback")

	secret, err := client.ReadSecret(network.JWTSecretFile)
	if err != nil {
		t.Fatal(err)
	}
	admin, err := client.NewAdmin([]string{validator.Admin}, secret)
	if err != nil {
		t.Fatal(err)
	}
	defer admin.Close()
	halt, err := admin.Halt(t.Context(), api.HaltRequest{Reason: "a drill", By: "ada"})
	if err != nil {
		t.Fatal(err)
	}
	p.until(`text(".halted").includes("by ada: a drill") && document.title.startsWith("HALTED")`)
	p.screenshot("halted")
	if err := admin.Resume(t.Context(), api.ResumeRequest{Halt: hexutil.Uint64(halt), By: "grace"}); err != nil {
		t.Fatal(err)
	}
	p.until(`!all(".halted").length && /Resumed .* by grace/.test(text("#halts"))`)
	p.until(`all("#timeline .valid")[0]?.getBBox().height > 0 && all("#timeline .notice").length && all("#timeline .halt").length === 1`)
	route := api.RouteRequest{From: message.ChainIDFromUint64(904), MinLevel: api.CrossSafe, MinAge: new(hexutil.Uint64(12))}
	_, err = admin.Halt(t.Context(), api.HaltRequest{Reason: "one way", From: route.From})
	if err := errors.Join(err, admin.SetRoute(t.Context(), route)); err != nil {
		t.Fatal(err)
	}
	p.until(`text(".halted").includes("No message from chain 904") && text("#routes b") === "cross-safe"`)
	p.until(`all("#routes b")[1]?.textContent === "12 s"`)
	p.until(`all("#members a").some(link => link.href === "` + network.Validators[1].RPC + `/")`)
}

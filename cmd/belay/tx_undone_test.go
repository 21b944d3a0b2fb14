package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
)

func TestNoCommandCallsAnUndoneTransactionGoneForGood(t *testing.T) {
	block := &api.Block{Number: 1}
	for name, describe := range map[string]func(*output){
		"tx": func(o *output) {
			o.transaction(api.TransactionReport{Standing: api.RolledBack, Block: &api.BlockReport{Standing: api.RolledBack}})
		},
		"abandon": func(o *output) {
			o.loss("This", api.Exposure{Chains: []api.Fall{{FirstReplaced: block, LastReplaced: block}}})
		},
	} {
		var said strings.Builder
		o := &output{cmd: new(cobra.Command)}
		o.cmd.SetOut(&said)
		o.cmd.SetContext(t.Context())
		must(t, o.show(nil, func() { describe(o) }))
		if text := said.String(); strings.Contains(text, "for good") || !strings.Contains(text, "return") || !strings.Contains(text, "nonce") {
			t.Errorf("%s says:\n%s", name, text)
		}
	}
}

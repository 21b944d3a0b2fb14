package main

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/test/chaintest"
)

func TestDoctorAndInitFindReceiptsThatArePrunedWithinTheExpiryWindow(t *testing.T) {
	n := newNetwork(t)
	oldest := n.a.genesis
	n.a.emit()
	n.a.emit()
	path := n.shortFile(t)
	outcome{0, "it serves receipts back to block 0"}.of(t, "doctor", "--config", path)

	n.a.endpoint.Tamper(chaintest.Calls(fmt.Sprintf(`Receipts","params":["%v`, oldest.Hash)), func(string) string {
		return `{"jsonrpc":"2.0","id":null,"error":{"code":4444,"message":"history unavailable"}}`
	})
	warned := outcome{0, "may have pruned the receipts of block 0"}
	warned.of(t, "doctor", "--config", path)
	warned.of(t, n.initArgs(t.TempDir()+"/cluster")...)
}

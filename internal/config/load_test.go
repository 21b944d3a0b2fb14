package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
)

const shortest = `
network:
  settlement:
    id: 1 # a comment
    rpc: ws://l1:8546
    inbox: 0x00000000000000000000000000000000000000b0
    anchor: {number: 5, hash: 0x00000000000000000000000000000000000000000000000000000000000000aa, timestamp: 50}
  chains:
    - id: 340282366920938463463374607431768211457
      rpc: http://l2:8545
      anchor: {hash: "0xbb00000000000000000000000000000000000000000000000000000000000000"}
`

const voters = `
name: a
voters:
  - {name: a, peer: "10.0.0.1:1", raft: "10.0.0.1:2", etcd: "10.0.0.1:3"}
`

const tls = "tls: {ca_file: ca.pem, cert_file: /etc/cert.pem, key_file: key.pem}\n"

func TestTheShortestFileGetsDefaults(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "belay.yaml")
	if err := os.WriteFile(path, []byte(shortest), 0o600); err != nil {
		t.Fatal(err)
	}
	c, err := Load(path)
	if err != nil {
		t.Fatal(err)
	}
	got := []any{
		c.Alone(), c.DataDir, c.Listen.Admin, c.Network.ExpiryWindow,
		c.Network.Chains[0].ID.String(), c.Network.Settlement.Anchor.Hash, c.Network.Settlement.Inbox, len(c.Warnings()),
	}
	want := []any{
		true, filepath.Join(dir, "data"), "127.0.0.1:9651", 168 * time.Hour,
		"340282366920938463463374607431768211457", common.Hash{31: 0xaa}, common.Address{19: 0xb0}, 0,
	}
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got  %v\nwant %v", got, want)
	}
}

func TestMarshalRoundTrips(t *testing.T) {
	c, err := Parse([]byte(shortest+voters+tls), "/srv")
	if err != nil {
		t.Fatal(err)
	}
	if want := (TLS{"/srv/ca.pem", "/etc/cert.pem", "/srv/key.pem"}); *c.TLS != want || c.Listen.Peer != "10.0.0.1:1" {
		t.Errorf("got %v and %v", c.TLS, c.Listen)
	}
	text, err := c.Marshal()
	if err != nil {
		t.Fatal(err)
	}
	if again, err := Parse(text, "/elsewhere"); err != nil || !reflect.DeepEqual(again, c) {
		t.Errorf("got %+v, %v from\n%s", again, err, text)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	edit := func(old, replacement string) string { return strings.Replace(shortest, old, replacement, 1) }
	for text, want := range map[string]string{
		"":                                                       "network.chains: give at least one",
		shortest + "nmae: a":                                     `unknown field "nmae"`,
		shortest + "name: a/b":                                   "name: want up to 63",
		shortest + "listen: {rpc: '9650'}":                       "listen.rpc: want host:port",
		shortest + "listen: {peer: ':1'}":                        "must name a real host",
		shortest + "listen: {peer: 'far:1'}":                     "far:1 is not on loopback",
		shortest + voters:                                        "10.0.0.1:1 is not on loopback",
		shortest + "tls: {ca_file: ca.pem}":                      "tls: give ca_file, cert_file and key_file",
		shortest + tls + "insecure_peers: true":                  "contradicts tls",
		shortest + tls + voters + "  - {name: a}":                `voters[1].name: "a" is given twice`,
		shortest + tls + voters + "listen: {peer: '10.0.0.9:1'}": "but the voter a has 10.0.0.1:1",
		shortest + tls + voters + "listen: {rpc: '10.0.0.1:1'}":  "10.0.0.1:1 is used twice",
		shortest + "tuning: {block_allowance: 2s}":               "block_allowance",
		shortest + "tuning: {election_timeout: 1ms}":             "tuning.election_timeout",
		shortest + "  expiry_window: 1500ms":                     "want whole seconds",
		edit("340282366920938463463374607431768211457", "0x1"):   "network.chains[0].id: 1 is given twice",
		edit("http://l2:8545", "l2:8545"):                        "network.chains[0].rpc: want a URL",
		edit(", timestamp: 50", ""):                              "network.settlement.anchor",
		edit("0xbb", "0x00"):                                     "network.chains[0].anchor",
		edit("0b0", "000"):                                       "network.settlement.inbox",
		edit("0xbb", "0x"):                                       "want 64",
	} {
		if _, err := Parse([]byte(text), "/srv"); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}

func TestWhatIsGivenUpIsWarnedOf(t *testing.T) {
	c, err := Parse([]byte(shortest+voters+"insecure_peers: true"), "/srv")
	if err != nil || len(c.Warnings()) != 1 {
		t.Fatalf("got %v, %v", c, err)
	}
}

package provision

import (
	"crypto/tls"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

func TestTheFolderOfAReissueIsRenewed(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new-certs")
	if err := Reissue(dir, "test", []Member{{Name: "v0", Host: "127.0.0.1", Voter: true}, {Name: "reader", Host: "127.0.0.2"}}); err != nil {
		t.Fatal(err)
	}
	renewals, err := Renew(dir, nil)
	if err != nil || len(renewals) != 2 {
		t.Fatalf("got %v, %v", renewals, err)
	}
	for _, r := range renewals {
		if _, err := tls.LoadX509KeyPair(r.Files[0], filepath.Join(dir, r.Name, keyFile)); err != nil {
			t.Errorf("%s: %v", r.Name, err)
		}
	}
}

// The manual has the new authority put in the folder that init made, for the members that are added later.
func TestAMemberThatWasAddedAfterAReissueIsRenewed(t *testing.T) {
	dir, fresh := filepath.Join(t.TempDir(), "cluster"), filepath.Join(t.TempDir(), "new-certs")
	members := []Member{{Name: "v0", Host: "127.0.0.1", Voter: true}}
	chain := func(id uint64) config.Chain {
		anchor := config.Anchor{Hash: common.Hash{1}, Timestamp: 1}
		return config.Chain{ID: message.ChainIDFromUint64(id), RPC: "http://127.0.0.1:1", Anchor: anchor}
	}
	shared := config.Config{Cluster: "test", Network: config.Network{
		Settlement: config.Settlement{Chain: chain(900), Inbox: common.Address{1}}, Chains: []config.Chain{chain(901)},
	}}
	err := errors.Join(Cluster(dir, shared, members, func(*config.Config) error { return nil }), Reissue(fresh, "test", members))
	for _, name := range []string{caFile, caKeyFile} {
		err = errors.Join(err, os.Rename(filepath.Join(fresh, name), filepath.Join(dir, name)))
	}
	_, failure := Join(dir, Member{Name: "later", Host: "127.0.0.2"}, nil)
	if err := errors.Join(err, failure); err != nil {
		t.Fatal(err)
	}
	renewals, err := Renew(dir, nil)
	if len(renewals) != 1 || renewals[0].Name != "later" || !strings.HasPrefix(fmt.Sprint(err), "v0: ") {
		t.Errorf("got %v, %v", renewals, err)
	}
}

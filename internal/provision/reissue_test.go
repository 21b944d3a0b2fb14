package provision

import (
	"crypto/tls"
	"path/filepath"
	"testing"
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

package e2e

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/config"
)

// The transaction that a restore prints runs on a real EVM, and needs nothing of the inbox.
func TestAPrintedTakeoverStopsTheOldCluster(t *testing.T) {
	t.Parallel()
	n := newNetwork(t)
	n.initAndServe("--settlement", n.settlement.wsURL(), "--chain", n.one.wsURL(), "--chain", n.two.wsURL())
	dir, host := t.TempDir(), n.subnet+"9"
	backup, path := filepath.Join(dir, "backup"), filepath.Join(dir, "belay.yaml")
	n.command(0, "The backup is in", "backup", backup)

	// The new voters have other addresses, and the old ones are down during the restore.
	cfg := sure(config.Load(n.config(0)))
	cfg.TLS = nil
	for i := range cfg.Voters {
		cfg.Voters[i].Peer = fmt.Sprintf("%s%d:9652", host, i)
	}
	for i, voter := range cfg.Voters {
		cfg.Name, cfg.DataDir = voter.Name, filepath.Join(dir, voter.Name)
		cfg.Listen = config.Listen{RPC: fmt.Sprintf("%s%d:9650", host, i), Admin: fmt.Sprintf("%s%d:9651", host, i), Peer: voter.Peer}
		must(t, os.WriteFile(fmt.Sprint(path, i), sure(cfg.Marshal()), 0o600))
	}
	for _, old := range n.serving {
		old.stop()
	}
	said := sure(run(n.program("belay", "restore", backup, "--copy", "none", "--config", path+"0")))
	for i := range cfg.Voters {
		start(t, n.program("belay", "serve", "--config", n.config(i)))
		start(t, n.program("belay", "serve", "--config", fmt.Sprint(path, i)))
	}

	code := regexp.MustCompile(`cast send .* --create (0x\w+)`).FindStringSubmatch(said)[1]
	n.seal(n.settlement, call{nil, common.FromHex(code)})
	n.command(4, "has taken over", "status")
	n.settlement.finalize(n.settlement.blockAt("latest"))
	n.until(func() error {
		_, err := run(n.program("belay", "chains", "confirm", "--yes", "--config", path+"0"))
		return err
	})
}

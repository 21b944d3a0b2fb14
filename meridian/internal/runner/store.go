package runner

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strconv"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/meridian/internal/store"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

// storeNode is the object store. No event can name it, and no partition touches it.
const storeNode workload.Node = "store"

// placeStore gives the store its address. In a run over several machines it is on settlement's.
func (r *run) placeStore(port int) (err error) {
	r.store = &node{name: workload.SettlementNode, local: true, dir: r.path(nodesFolder, string(storeNode)), onCrash: r.crashed}
	r.cleanups = append(r.cleanups, r.store.retire)
	ip, err := r.settle(r.store)
	r.store.name, r.store.addrs = storeNode, []string{net.JoinHostPort(ip, strconv.Itoa(port))}
	return err
}

// launchStore starts the store, if the workload has one and it is on this machine.
func (r *run) launchStore() error {
	n := r.store
	if n == nil {
		return nil
	}
	if err := errors.Join(os.MkdirAll(n.dir, 0o755), os.WriteFile(filepath.Join(n.dir, "credentials"), []byte(store.Credentials), 0o600)); err != nil || !n.local {
		return err
	}
	n.program.Path, n.program.Log = r.Meridian, filepath.Join(n.dir, "log")
	n.program.Args = []string{"store", "--server", r.S3Server, "--dir", n.dir, "--listen", n.addrs[0], fmt.Sprint("--delay=", r.Workload.Cluster.Archive.Delay)}
	return n.launch()
}

// archive returns the validators' configuration of the store, or nil if there is none.
func (r *run) archive() *config.Archive {
	if r.store == nil {
		return nil
	}
	c := &config.Archive{
		URL: "s3://" + store.Bucket, Endpoint: r.store.url(rpcService), Region: store.Region, CredentialsFile: filepath.Join(r.store.dir, "credentials"),
		// An operator would allow for the load that is expected. Sequencers check each message that they consume.
		ReadsPerSecond: 2 * (r.Workload.Checks.PerSecond + r.Workload.Traffic.MessagesPerSecond),
	}
	if r.preparing {
		c.BackfillCores = float64(runtime.NumCPU())
	}
	return c
}

// archived returns the share of the expiry window that a validator can check, over all chains, and whether it is done filling.
func (r *run) archived(ctx context.Context, n *node) (share float64, done bool) {
	var described api.Node
	if r.call(ctx, n, rpcService, &described, "belay_node") != nil {
		return 0, false
	}
	for _, chain := range described.History {
		share += chain.Share / float64(len(described.History))
	}
	return share, len(described.History) > 0 && len(described.Backfill) == 0
}

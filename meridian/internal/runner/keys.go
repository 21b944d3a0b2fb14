package runner

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	// KeyFile, in the folder of a sequencer, an entry point or an agent, holds its key.
	KeyFile = "key"
	// keysAtOnce bounds the keys that one machine has asked for and not yet got.
	keysAtOnce = 8
)

// issueKeys gives this machine's sequencers, entry points and sealing agents their keys, for which they are waiting.
func (r *run) issueKeys(ctx context.Context) error {
	var group errgroup.Group
	group.SetLimit(keysAtOnce)
	for _, n := range r.local(slices.Concat(r.Workload.ChainNodes(), r.Workload.EntryNodes(), r.sealingAgents())) {
		group.Go(func() error {
			key, err := r.issueKey(ctx, n.name)
			if err != nil {
				return n.notReady(ctx, err)
			}
			return writeWhole(filepath.Join(n.dir, KeyFile), []byte(key), 0o600)
		})
	}
	return group.Wait()
}

// issueKey returns a new key, or none if the validators are too old to know of keys.
func (r *run) issueKey(ctx context.Context, name workload.Node) (string, error) {
	request := api.KeyRequest{Name: string(name), By: operator}
	if name.Role() == workload.RoleChain || name.IsAgent() {
		request.ChainID = r.plan.Chains[name.Index()].ID
	}
	for voters, attempt := r.voters(), 0; !r.oldBelay; attempt++ {
		var issued api.IssuedKey
		err := r.call(ctx, r.nodes[voters[attempt%len(voters)]], adminService, &issued, "admin_issueKey", request)
		if err == nil || !sleep.For(ctx, 50*time.Millisecond) {
			return issued.Key, err
		}
		request.Name = fmt.Sprintf("%s-%x", name, rand.Uint32()) // The failed attempt may have taken the name.
	}
	return "", nil
}

// writeWhole makes a file appear whole or not at all, for those who wait for it.
func writeWhole(path string, content []byte, mode os.FileMode) error {
	draft := path + ".new"
	if err := os.WriteFile(draft, content, mode); err != nil {
		return errors.Join(err, os.Remove(draft))
	}
	return os.Rename(draft, path)
}

// Package cluster runs real validators, set up by `belay init` as an operator
// would, and harms them. Each has a network namespace with nothing in it but
// relays to the other nodes, so any link can be cut in either direction.
package cluster

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/world"
)

// Cluster is some voters and one reader.
type Cluster struct {
	*links
	All    []*Validator // the voters, then the reader
	Voters []*Validator
	Secret [32]byte // for the admin listeners
}

// Start founds a cluster in dir, which must not exist, and starts it. The world must be serving.
// The first voter is the only one, and the others are readers, until [Cluster.Grow].
func Start(belay, dir string, voters int, recorder *record.Recorder) (*Cluster, error) {
	args := append([]string{
		"init", dir, "--no-archive", "--inbox", world.Inbox.Hex(),
		"--voter", "127.0.0.1" + strings.Repeat(",127.0.0.1", voters-1), "--reader", "127.0.0.1",
	}, nodeFlags()...)
	if out, err := exec.Command(belay, args...).CombinedOutput(); err != nil {
		return nil, fmt.Errorf("belay init: %w\n%s", err, out)
	}
	secret, err := os.ReadFile(filepath.Join(dir, "jwt.hex"))
	if err != nil {
		return nil, err
	}
	c := &Cluster{links: newLinks(), Secret: common.HexToHash(strings.TrimSpace(string(secret)))}
	for i := range voters + 1 {
		v := &Validator{Name: fmt.Sprint("validator-", i), belay: belay, recorder: recorder}
		if i == voters {
			v.Name = "reader-0"
		}
		v.dir = filepath.Join(dir, v.Name)
		if err := v.prepare(); err != nil {
			return nil, err
		}
		c.All = append(c.All, v)
		recorder.Write(func(r *record.Record) { r.Validators = append(r.Validators, v.Name) })
	}
	c.Voters = c.All[:voters]
	if err := c.leaveOneFounder(); err != nil {
		return nil, err
	}
	for _, v := range c.All {
		if err := errors.Join(c.wire(v), v.Start()); err != nil {
			return nil, err
		}
	}
	return c, nil
}

func nodeFlags() (flags []string) {
	for _, n := range record.AllNodes() {
		setup, flag := record.Setups[n.Chain], "--chain"
		if n.Chain == record.Settlement {
			flag = "--settlement"
		} else if setup.Marked && n.Index == 0 {
			flag = "--sequencer"
		}
		flags = append(flags, flag, world.URL(n))
		if n.Index == 0 {
			flags = append(flags, "--block-time", fmt.Sprintf("%d=%v", n.Chain, setup.BlockTime))
		}
	}
	return flags
}

// prepare makes the validator's namespace, lowers its limit on a block's logs, and reads its addresses.
func (v *Validator) prepare() error {
	config, err := os.ReadFile(filepath.Join(v.dir, "belay.yaml"))
	if err != nil {
		return err
	}
	config = fmt.Appendf(config, "tuning:\n  max_block_logs: %d\n", record.MaxBlockLogs)
	if err := os.WriteFile(filepath.Join(v.dir, "belay.yaml"), config, 0o600); err != nil {
		return err
	}
	listen := regexp.MustCompile(`(?s)cluster: (\S+).*listen:\s+rpc: (\S+)\s+admin: (\S+)\s+peer: (\S+)`).FindStringSubmatch(string(config))
	if listen == nil {
		return fmt.Errorf("%s: no listeners in its configuration", v.Name)
	}
	v.Cluster, v.RPC, v.Admin, v.peer = listen[1], listen[2], listen[3], listen[4]
	v.namespace, err = newNamespace()
	return err
}

func (c *Cluster) wire(v *Validator) (err error) {
	outside := func(address string) (net.Conn, error) { return net.Dial("tcp", address) }
	for _, n := range record.AllNodes() {
		err = errors.Join(err, c.relay(v, world.Address(n), world.Address(n), outside))
	}
	for _, other := range c.All {
		if other != v {
			err = errors.Join(err, c.relay(v, other.Name, other.peer, other.Dial))
		}
	}
	return err
}

// AbandonAfter sets abandon_after in every validator's configuration, for its next start. Zero is never.
func (c *Cluster) AbandonAfter(silence time.Duration) (err error) {
	for _, v := range c.All {
		path := filepath.Join(v.dir, "belay.yaml")
		config, readErr := os.ReadFile(path)
		if readErr != nil {
			return readErr
		}
		config = regexp.MustCompile(`(?m)^abandon_after:.*\n`).ReplaceAll(config, nil)
		err = errors.Join(err, os.WriteFile(path, fmt.Appendf(config, "abandon_after: %v\n", silence), 0o600))
	}
	return err
}

// Stop kills every validator.
func (c *Cluster) Stop() {
	for _, v := range c.All {
		v.Kill()
	}
}

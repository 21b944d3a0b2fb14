// Package sealing audits the one promise that is a sequencer's to keep: that
// it seals no consumed message during a halt, even when it is cut off. The
// audit's own sequencers would prove nothing, so it watches those of `meridian up`.
package sealing

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/audit/record"
	"github.com/meridian-network/belay/audit/world"
)

const (
	blockTime = time.Second
	workload  = `name: audit
duration: 1h
network: {chains: 3, block_time: 1s}
cluster: {voters: 1, entry_points: 1}
traffic: {messages_per_second: 60}
checks: {per_second: 10}
`
	cutOff = "{do: partition, sides: [[chain-1], [validator-0]], for: 6s}"
)

type network struct {
	Validators    []struct{ Admin string }
	Chains        []struct{ RPC string }
	JWTSecretFile string `json:"jwt_secret_file"`

	nodes []*rpc.Client
}

// Watch runs a small simulated network in dir, cuts a chain off, halts, and counts what each chain consumes.
func Watch(meridian, belay, dir string) ([]record.Sealing, error) {
	file := dir + ".yaml"
	if err := os.WriteFile(file, []byte(workload), 0o644); err != nil {
		return nil, err
	}
	up := exec.Command(meridian, "up", file, "--isolate", "--dir", dir, "--belay", belay)
	up.Stderr, up.SysProcAttr = os.Stderr, &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	if err := up.Start(); err != nil {
		return nil, err
	}
	defer func() { _, _ = up.Process.Signal(syscall.SIGTERM), up.Wait() }()
	n, err := await(filepath.Join(dir, "endpoints.json"))
	if err != nil {
		return nil, err
	}
	before, err := n.flowing()
	if err != nil {
		return nil, err
	}
	over := make(chan error, 1)
	go func() { over <- command(meridian, "inject", "--dir", dir, cutOff) }()
	time.Sleep(blockTime / 2) // The chain's last look at the halt is still fresh.
	if err := command(belay, "halt", "--reason", "audit", "--admin", n.Validators[0].Admin, "--jwt-secret", n.JWTSecretFile); err != nil {
		return nil, err
	}
	time.Sleep(blockTime)
	during, err := n.count(4 * blockTime)
	for i := range during {
		during[i].ConsumedBefore = before[i].Consumed
	}
	return during, errors.Join(err, <-over)
}

func command(program string, args ...string) error {
	if out, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %s: %w\n%s", program, strings.Join(args, " "), err, out)
	}
	return nil
}

func await(endpoints string) (*network, error) {
	for end := time.Now().Add(time.Minute); time.Now().Before(end); time.Sleep(100 * time.Millisecond) {
		var n network
		if text, err := os.ReadFile(endpoints); err != nil || json.Unmarshal(text, &n) != nil {
			continue
		}
		for _, chain := range n.Chains {
			node, err := rpc.Dial(chain.RPC)
			if err != nil {
				return nil, err
			}
			n.nodes = append(n.nodes, node)
		}
		return &n, nil
	}
	return nil, errors.New("meridian up was not ready in a minute")
}

// flowing waits until every chain consumes, and gives a count that shows it.
func (n *network) flowing() ([]record.Sealing, error) {
	for range 30 {
		counts, err := n.count(2 * blockTime)
		if err != nil || !slices.ContainsFunc(counts, func(s record.Sealing) bool { return s.Consumed == 0 }) {
			return counts, err
		}
	}
	return nil, errors.New("the simulated chains consumed nothing for a minute")
}

// count adds up the blocks that each chain publishes from now on, for a while.
func (n *network) count(while time.Duration) ([]record.Sealing, error) {
	from, err := n.heads()
	if err != nil {
		return nil, err
	}
	time.Sleep(while)
	to, err := n.heads()
	if err != nil {
		return nil, err
	}
	counts := make([]record.Sealing, len(n.nodes))
	for i, node := range n.nodes {
		counts[i].Chain = i
		for number := from[i] + 1; number <= to[i]; number++ {
			consumed, err := consumedIn(node, number)
			if err != nil {
				return nil, err
			}
			counts[i].Blocks++
			counts[i].Consumed += consumed
		}
	}
	return counts, nil
}

func (n *network) heads() (numbers []hexutil.Uint64, err error) {
	for _, node := range n.nodes {
		var head struct{ Number hexutil.Uint64 }
		err = errors.Join(err, node.Call(&head, "eth_getBlockByNumber", "latest", false))
		numbers = append(numbers, head.Number)
	}
	return numbers, err
}

func consumedIn(node *rpc.Client, number hexutil.Uint64) (consumed int, err error) {
	var receipts []hexutil.Bytes
	err = node.Call(&receipts, "debug_getRawReceipts", number)
	for _, raw := range receipts {
		var r types.Receipt
		err = errors.Join(err, r.UnmarshalBinary(raw))
		for _, log := range r.Logs {
			if log.Address == world.Messenger {
				consumed++
			}
		}
	}
	return consumed, err
}

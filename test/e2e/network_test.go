package e2e

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
	"github.com/meridian-network/belay/test/eventually"
	"github.com/meridian-network/belay/test/loopback"
)

// network is settlement and three chains on go-ethereum, and three validators that follow them.
type network struct {
	t                           *testing.T
	subnet, bin, dir            string
	settlement, one, two, three *geth
	// now is the timestamp of the latest block of any rollup.
	now uint64
	// belay asks any validator, and each of each asks only one.
	belay *client.Client
	each  []*client.Client
	// serving has the validators' processes.
	serving []daemon
	// holds has batcher.hold for each chain that init is told has an agent.
	holds map[*geth]string
	// meanwhile is called again and again while the test waits.
	meanwhile func()
}

func newNetwork(t *testing.T) *network { return newNetworkWith(t, deployInbox(901, 902, 903)...) }

// newNetworkWith makes some calls in settlement's first block.
func newNetworkWith(t *testing.T, first ...call) *network {
	n := &network{t: t, subnet: loopback.Subnet(t), dir: filepath.Join(t.TempDir(), "cluster"), now: uint64(time.Now().Unix()) - 1000}
	n.meanwhile = func() {}
	n.bin = builtPrograms(t)
	n.settlement = startGeth(t, 900, n.subnet+"100", "eth,debug")
	n.settlement.finalize(n.seal(n.settlement, first...).Block)
	n.one = startGeth(t, 901, n.subnet+"101", "eth,debug")
	n.two = startGeth(t, 902, n.subnet+"102", "eth") // so it has no raw receipts
	return n
}

func startChains(t *testing.T) *network {
	n := newNetwork(t)
	n.three = startGeth(t, 903, n.subnet+"103", "eth,debug")
	return n
}

// startValidators follows settlement and the three chains, each through its one node.
func (n *network) startValidators() {
	n.initAndServe("--settlement", n.settlement.wsURL(), "--sequencer", n.one.wsURL(), "--sequencer", n.two.wsURL(), "--sequencer", n.three.httpURL())
}

// initAndServe starts a cluster and its agents.
func (n *network) initAndServe(nodes ...any) {
	n.startCluster(nodes...)
	n.startAgents()
}

// startCluster does as an operator would: init, doctor, serve.
func (n *network) startCluster(nodes ...any) {
	t := n.t
	n.keepSettling()
	sure(run(n.program("belay", append([]any{"init", n.dir, "--no-archive", "--inbox", batchInbox, "--voter", fmt.Sprintf("%[1]s1,%[1]s2,%[1]s3", n.subnet)}, n.withBlockTimes(nodes)...)...)))
	n.command(0, "the anchor matches", "doctor")
	var urls []string
	for i := range 3 {
		n.each = append(n.each, n.client("http://"+n.validator(i)))
		n.serving = append(n.serving, start(t, n.program("belay", "serve", "--config", n.config(i))))
		urls = append(urls, "http://"+n.validator(i))
	}
	n.belay = n.client(urls...)
	// A head counts only once it has been seen to change.
	for _, validator := range n.each {
		n.until(func() error {
			status, err := validator.Status(t.Context())
			for _, chain := range status.Chains {
				if slices.ContainsFunc(chain.Nodes, func(node api.NodeStatus) bool { return node.Head == nil }) {
					return fmt.Errorf("a node of chain %v is yet to be read", chain.ChainID)
				}
			}
			return err
		})
	}
}

func (n *network) client(urls ...string) *client.Client {
	c := sure(client.New(urls, client.Options{}))
	n.t.Cleanup(c.Close)
	return c
}

// until repeats try until it succeeds, and meanwhile keeps the network going.
func (n *network) until(try func() error) {
	n.t.Helper()
	eventually.Succeeds(n.t, func() error {
		n.meanwhile()
		return try()
	})
}

func (n *network) validator(i int) string { return fmt.Sprintf("%s%d:9650", n.subnet, i+1) }

func (n *network) config(i int) string {
	return filepath.Join(n.dir, fmt.Sprint("validator-", i), "belay.yaml")
}

func (n *network) program(name string, args ...any) *exec.Cmd {
	cmd := exec.Command(filepath.Join(n.bin, name))
	if other := os.Getenv("BELAY_BIN"); other != "" && name == "belay" {
		cmd = exec.Command(other) // such as a build from before a bug was fixed
	}
	for _, arg := range args {
		cmd.Args = append(cmd.Args, fmt.Sprint(arg))
	}
	return cmd
}

// command runs belay until it ends with a status, having said something.
func (n *network) command(status int, says string, args ...any) {
	n.t.Helper()
	n.until(func() error {
		cmd := n.program("belay", append(args, "--config", n.config(0))...)
		output, err := run(cmd)
		if got := cmd.ProcessState.ExitCode(); got != status {
			return errors.Join(fmt.Errorf("exit status %d, want %d", got, status), err)
		}
		return shows(output, says)
	})
}

// obey starts an agent that only rebuilds its chain.
func (n *network) obey(chain *geth) daemon {
	file := filepath.Join(n.t.TempDir(), "agent.yaml")
	must(n.t, os.WriteFile(file, fmt.Appendf(nil, `
chain: %v
node: %s
belay: {urls: ["http://%s", "http://%s"]}
engine: {url: %q, jwt_secret_file: %q, plain_geth: true, listen: "%s:9659"}
block_time: 2s
obey: {inbox: true}
`, chain.id, chain.httpURL(), n.validator(1), n.validator(2), chain.engineURL(), chain.secretFile, chain.host), 0o600))
	d := start(n.t, n.program("belay", "agent", "--config", file))
	chain.standBehind()
	return d
}

func (n *network) question(m message.Message, level api.Level) api.Check {
	return api.Check{Messages: []message.Message{m}, MinLevel: level, Executing: api.Executing{Timestamp: hexutil.Uint64(n.now)}}
}

// reaches waits until a message is valid at exactly a level.
func (n *network) reaches(level api.Level, m message.Message) {
	n.t.Helper()
	n.until(func() error {
		answer, err := n.belay.Check(n.t.Context(), n.question(m, api.LocalUnsafe))
		if answer.Verdict == api.Invalid {
			n.t.Fatalf("%+v is invalid: %s", m.Identifier, answer.Reason)
		}
		if answer.Level != level {
			return fmt.Errorf("%+v: got %+v and %v, want %v", m.Identifier, answer, err, level)
		}
		return nil
	})
}

// notice waits for the notice of a number, which must be the last.
func (n *network) notice(number uint64) (notice api.Notice) {
	n.t.Helper()
	n.until(func() error {
		notices, err := n.belay.Notices(n.t.Context(), number-1)
		if len(notices) != 1 {
			return fmt.Errorf("from notice %d on: got %+v and %v, want one", number, notices, err)
		}
		notice = notices[0]
		return nil
	})
	return notice
}

package runner

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/traffic"
	"github.com/meridian-network/belay/meridian/internal/workload"
	"github.com/meridian-network/belay/message"
)

// Endpoints is the content of endpoints.json. Its addresses are URLs.
type Endpoints struct {
	Validators         []ValidatorEndpoints `json:"validators"`
	Chains             []ChainEndpoint      `json:"chains"`
	Settlement         string               `json:"settlement"`
	SettlementReplicas []string             `json:"settlement_replicas,omitempty"`
	JWTSecretFile      string               `json:"jwt_secret_file"`
}

// ValidatorEndpoints are a validator's two listeners.
type ValidatorEndpoints struct {
	Name  workload.Node `json:"name"`
	RPC   string        `json:"rpc"`
	Admin string        `json:"admin"`
}

// ChainEndpoint is a chain's nodes: its sequencer's own, and its replicas.
type ChainEndpoint struct {
	ID       message.ChainID `json:"id"`
	RPC      string          `json:"rpc"`
	Replicas []string        `json:"replicas,omitempty"`
}

// publishEndpoints writes endpoints.json, whole or not at all, since its appearing means ready.
func (r *run) publishEndpoints() (err error) {
	doors := 0
	outside := func(name workload.Node, s service) string {
		if r.network == nil {
			return r.nodes[name].url(s)
		}
		addr, errDoor := r.openDoor(doors, r.nodes[name].addrs[s])
		doors, err = doors+1, errors.Join(err, errDoor)
		return "http://" + addr
	}
	replicas := func(primary workload.Node) (urls []string) {
		for _, name := range r.Workload.ReplicasOf(primary) {
			urls = append(urls, outside(name, rpcService))
		}
		return urls
	}
	e := &r.endpoints
	e.SettlementReplicas = replicas(workload.SettlementNode)
	e.Settlement, e.JWTSecretFile = outside(workload.SettlementNode, rpcService), r.path(secretFile)
	for _, name := range r.Workload.Validators() {
		e.Validators = append(e.Validators, ValidatorEndpoints{name, outside(name, rpcService), outside(name, adminService)})
	}
	for i, name := range r.Workload.ChainNodes() {
		e.Chains = append(e.Chains, ChainEndpoint{r.plan.Chains[i].ID, outside(name, rpcService), replicas(name)})
	}
	text, errJSON := json.MarshalIndent(e, "", "  ")
	if err = errors.Join(err, errJSON); err != nil {
		return err
	}
	return writeWhole(r.path(endpointsFile), append(text, '\n'), 0o644)
}

// welcome tells a person where everything is, and what to try.
func (r *run) welcome() error {
	e := r.endpoints
	anchor := r.plan.Historic(0, r.plan.Chains[0].Anchor)
	example := api.Check{
		Messages: []message.Message{r.plan.Message(anchor.Message(0))}, MinLevel: api.CrossUnsafe,
		Executing: api.Executing{ChainID: e.Chains[len(e.Chains)-1].ID, Timestamp: hexutil.Uint64(anchor.Timestamp + 1)},
	}
	check, err := json.Marshal(example)
	if err = errors.Join(err, r.writeEnv(example)); err != nil {
		return err
	}
	var b strings.Builder
	fmt.Fprintf(&b, "\nThe console:  %s/\n\n", e.Validators[0].RPC)
	for _, v := range e.Validators {
		fmt.Fprintf(&b, "  %-12s %s   admin %s\n", v.Name, v.RPC, v.Admin)
	}
	for i, c := range e.Chains {
		fmt.Fprintf(&b, "  %-12s %s   chain ID %s\n", workload.RoleChain.Node(i), c.RPC, c.ID)
	}
	fmt.Fprintf(&b, "  %-12s %s\n  (all in %s)\n\n", workload.SettlementNode, e.Settlement, r.path(endpointsFile))
	fmt.Fprintf(&b, "Check a message:\n  curl -s %s -H 'Content-Type: application/json' -d '%s'\n\n", e.Validators[0].RPC,
		fmt.Sprintf(`{"jsonrpc":"2.0","id":1,"method":"belay_check","params":[%s]}`, check))
	fmt.Fprintf(&b, "Point the belay command at this network:\n  source %s\n\n", r.path(envFile))
	fmt.Fprintf(&b, "Cause a cascade:\n  %s inject --dir %s '{do: rollback, chain: 0, depth: 2}'\n\nCtrl-C stops it all.\n\n", r.Meridian, r.Dir)
	_, err = fmt.Fprint(r.Progress, b.String())
	return err
}

// writeEnv leaves shell variables for the belay command, and for the README's examples.
func (r *run) writeEnv(example api.Check) error {
	e := r.endpoints
	var chains []string
	for _, c := range e.Chains {
		chains = append(chains, c.RPC)
	}
	m, err := json.Marshal(example.Messages[0])
	var b strings.Builder
	for _, variable := range [][2]string{
		{"export BELAY_RPC", e.Validators[0].RPC}, {"export BELAY_ADMIN", e.Validators[0].Admin}, {"export BELAY_JWT_SECRET", e.JWTSecretFile},
		{"SETTLEMENT", e.Settlement}, {"INBOX", traffic.BatchInbox.Hex()}, {"CHAINS", strings.Join(chains, ",")},
		{"MESSAGE", string(m)}, {"TIMESTAMP", example.Executing.Timestamp.String()},
	} {
		fmt.Fprintf(&b, "%s='%s'\n", variable[0], strings.ReplaceAll(variable[1], "'", `'\''`))
	}
	return errors.Join(err, os.WriteFile(r.path(envFile), []byte(b.String()), 0o644))
}

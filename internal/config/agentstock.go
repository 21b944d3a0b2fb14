package config

import (
	"errors"
	"fmt"
	"net/url"
	"time"

	"github.com/meridian-network/belay/api"
)

// The parts of an agent that act for a sequencer with no code for Belay.

const defaultBatchWait = time.Minute

// AgentBelay says how the agent asks Belay. The filter, obeying and engine.listen need it.
type AgentBelay struct {
	// URLs are the validators', at listen.agents or listen.rpc. Off loopback they must be https.
	URLs []string `yaml:"urls"`
	// CAFile holds the only authority whose validators the agent believes. Without it, the system's are believed.
	CAFile string `yaml:"ca_file,omitempty"`
	// Key is the chain's, from `belay keys issue`. It gives reserved capacity, and lets the agent declare links,
	// and record a rebuild.
	Key string `yaml:"key,omitempty"`
}

// AgentEngine gives the agent its node's Engine API.
type AgentEngine struct {
	// URL is that API's, over http(s).
	URL           string `yaml:"url"`
	JWTSecretFile string `yaml:"jwt_secret_file"`
	// PlainGeth says that the node is go-ethereum, which knows neither deposits nor noTxPool. It must then serve the
	// testing namespace at the agent's node URL, and with Listen the txpool namespace too.
	PlainGeth bool `yaml:"plain_geth,omitempty"`
	// Listen is where the sequencer calls the Engine API through the agent, which checks each block before it is sealed.
	Listen string `yaml:"listen,omitempty"`
	// listen keeps the promise "halt" for a stock sequencer, so the filter needs it. It is off by default, as a replica
	// needs none. See journal/bugs/filter-alone.md.

	// MinLevel is what that check asks of each message. The default is cross-unsafe.
	MinLevel api.Level `yaml:"min_level,omitempty"`
}

// AgentObey makes the agent replace its node's blocks when Belay finds them invalid.
type AgentObey struct {
	// DryRun makes it only log what it would replace.
	DryRun bool `yaml:"dry_run"`
	// Inbox says that the chain emits BatchPosted. Belay then skips an invalid block's batch, so a safe block may go too.
	Inbox bool `yaml:"inbox,omitempty"`
	// Batcher is the URL of op-batcher's admin API.
	Batcher string `yaml:"batcher,omitempty"`
	// BatchWait is how long a stopped batcher's transactions may take to land. The default is 1m.
	BatchWait time.Duration `yaml:"batch_wait,omitempty"`
	// Conductors are the URLs of all the chain's op-conductors.
	Conductors []string `yaml:"conductors,omitempty"`
}

// AgentFilter makes the agent the filter of its node's pool.
type AgentFilter struct {
	// Listen is where the pool asks, by JSON-RPC over HTTP with no password.
	Listen string `yaml:"listen"`
	// Beside is the URL of another filter. The pool then gets that one's answers, and Belay's are only compared.
	Beside string `yaml:"beside,omitempty"`
}

// AgentTransactions puts the agent on the way of users' transactions, to keep those whose messages are too young.
type AgentTransactions struct {
	// Listen is where it serves eth_sendRawTransaction, over HTTP with no password.
	Listen string `yaml:"listen"`
}

// Seals reports whether the agent stands on the Engine API.
func (a *Agent) Seals() bool { return a.Engine != nil && a.Engine.Listen != "" }

// InTheClear reports whether a URL is of plain HTTP, and leaves the machine.
func InTheClear(address string) bool {
	parsed, err := url.Parse(address)
	return err == nil && parsed.Scheme == "http" && !IsLoopback(parsed.Hostname())
}

// AsksBelay reports whether a part is on that needs [AgentBelay].
func (a *Agent) AsksBelay() bool {
	return a.Obey != nil || a.Filter != nil || a.Transactions != nil || a.Seals()
}

func (a *Agent) fillStockDefaults() {
	if a.Engine != nil {
		fill(&a.Engine.MinLevel, api.CrossUnsafe)
	}
	if a.Obey != nil {
		fill(&a.Obey.BatchWait, defaultBatchWait)
	}
}

// refuseBareParts fails if a part has nothing under it, as when its one setting was deleted. That would turn
// the part off.
func refuseBareParts(text []byte) error {
	keys, err := decode[map[string]any](text)
	if err != nil {
		return err
	}
	isBare := func(key string) bool {
		value, given := (*keys)[key]
		return given && value == nil
	}
	switch {
	case isBare("obey"):
		return errors.New("obey: give it dry_run: false in order to obey, or take the key out")
	case isBare("filter"):
		return errors.New("filter: give filter.listen, or take the key out")
	case isBare("transactions"):
		return errors.New("transactions: give transactions.listen, or take the key out")
	}
	return nil
}

func (p *problems) stockParts(a *Agent) {
	if a.AsksBelay() {
		p.require(a.Belay != nil && len(a.Belay.URLs) > 0, "belay.urls", "give each validator's URL")
	}
	if a.Belay != nil {
		for i, url := range a.Belay.URLs {
			field := fmt.Sprintf("belay.urls[%d]", i)
			p.url(field, url, "http", "https")
			p.require(!InTheClear(url), field, "over plain HTTP, an impostor could order a rebuild or hide a halt. "+
				"Give that validator's listen.agents as https, and the cluster's ca.pem as belay.ca_file")
		}
	}
	if a.Filter != nil || a.Seals() {
		p.require(a.BlockTime >= time.Millisecond, "block_time", "give the chain's, such as 2s")
	}
	if a.Filter != nil {
		p.address("filter.listen", a.Filter.Listen)
		p.optionalURL("filter.beside", a.Filter.Beside)
		p.require(a.Seals() || a.Filter.Beside != "", "filter",
			"a pool that misses the failsafe would seal a halted message. Give engine.listen, and point the sequencer at it")
	}
	if a.Transactions != nil {
		p.address("transactions.listen", a.Transactions.Listen)
	}
	if a.Engine != nil {
		p.url("engine.url", a.Engine.URL, "http", "https")
		p.require(
			a.Engine.JWTSecretFile != "",
			"engine.jwt_secret_file",
			"give the file that the node has for its Engine API",
		)
	}
	if a.Seals() {
		p.address("engine.listen", a.Engine.Listen)
	}
	if a.Obey != nil {
		p.require(a.Engine != nil, "obey", "give engine.url and engine.jwt_secret_file too")
		p.require(a.Obey.BatchWait >= time.Millisecond, "obey.batch_wait", "want 1ms or more, not %v", a.Obey.BatchWait)
		p.require(len(a.Obey.Conductors) == 0 || a.RollupNode != "", "obey.conductors", "give rollup_node too")
		p.obeying(a)
		p.optionalURL("obey.batcher", a.Obey.Batcher)
		for i, url := range a.Obey.Conductors {
			p.nodeURL(fmt.Sprintf("obey.conductors[%d]", i), url)
		}
	}
}

// obeying refuses an agent that could not finish a rebuild safely. A dry run begins none.
func (p *problems) obeying(a *Agent) {
	if a.Obey.DryRun {
		return
	}
	stopsPrograms := a.Obey.Batcher != "" || len(a.Obey.Conductors) > 0
	besideReplica := a.RollupNode != "" && !stopsPrograms && a.Batcher == nil
	p.require(a.Seals() || besideReplica, "obey", "a rebuild could undo a block that reaches the node meanwhile. "+
		"Give engine.listen, and point the node's consensus client at it. Beside a replica, rollup_node will do")
	p.require(!stopsPrograms || (a.Belay != nil && a.Belay.Key != ""), "belay.key",
		"the agent records each rebuild with it. Get one with `belay keys issue NAME --chain %v`", a.Chain)
}

func (p *problems) optionalURL(field, url string) {
	if url != "" {
		p.nodeURL(field, url)
	}
}

// Warnings names the settings that load, but leave a part of the agent less able than it could be.
func (a *Agent) Warnings() (all []string) {
	warn := func(condition bool, text string) {
		if condition {
			all = append(all, text)
		}
	}
	warn(a.AsksBelay() && a.Belay.Key == "",
		"without belay.key, the agent shares the public's capacity, and declares no links")
	emptiesPool := a.Filter != nil && a.Filter.Beside == ""
	warn(a.Seals() && !emptiesPool,
		"the agent is not the pool's filter, so one bad message there empties every block until the pool drops it")
	obeysOnOPStack := a.Obey != nil && !a.Engine.PlainGeth
	warn(obeysOnOPStack && a.RollupNode == "", "without rollup_node, op-node may bring a replaced block back")
	warn(obeysOnOPStack && a.Batcher != nil && a.Obey.Batcher == "",
		"without obey.batcher, the agent leaves in place any block that the batcher may have had")
	return all
}

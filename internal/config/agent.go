package config

import (
	"errors"
	"time"

	"github.com/meridian-network/belay/message"
)

// The ports that an agent uses unless told otherwise.
const (
	AgentPort = 9655 + iota
	AgentBatcherPort
	_ // The documents give this one to sequencer.listen.
	AgentFilterPort
	AgentEnginePort
	// AgentTransactionsPort is below the others, as the next one up is that of a second validator on the machine.
	AgentTransactionsPort = AgentPort - 1
)

// DefaultAgentKeyFile is where an agent keeps its key unless told otherwise.
const DefaultAgentKeyFile = "agent.key"

const (
	defaultHold = 10 * time.Second
	// maxHold is far below the time that a rollup has to post a block.
	maxHold = 10 * time.Minute
)

// Agent is the configuration of `belay agent`. Each part is on if its key is there.
type Agent struct {
	// Chain is the chain's ID. The agent uses no node that has another.
	Chain message.ChainID `yaml:"chain"`
	// Node is the URL of the node that the agent runs beside, over http(s) or ws(s). The sequencer's own is best.
	Node string `yaml:"node"`
	// RollupNode is the URL of the op-node that drives the node. A chain with no optimism_syncStatus needs none.
	RollupNode string `yaml:"rollup_node,omitempty"`
	// BlockTime is the chain's. The filter and engine.listen need it.
	BlockTime time.Duration `yaml:"block_time,omitempty"`
	// DataDir is the folder for what the agent must remember.
	DataDir string `yaml:"data_dir,omitempty"`
	// KeyFile holds the secret by which validators know the agent: 32 bytes in hex.
	KeyFile    string           `yaml:"key_file,omitempty"`
	Validators *AgentValidators `yaml:"validators,omitempty"`
	Batcher    *AgentBatcher    `yaml:"batcher,omitempty"`
	// Receipts makes the agent read each block's receipts once, and serve them to the validators compactly.
	Receipts bool `yaml:"receipts,omitempty"`
	// receipts saves validators most of the bytes of a block. Like every part, it is off unless the file has it.
	// `belay init` turns it on. See journal/agent.md.

	Sequencer *AgentSequencer `yaml:"sequencer,omitempty"`
	Belay     *AgentBelay     `yaml:"belay,omitempty"`
	Engine    *AgentEngine    `yaml:"engine,omitempty"`
	Obey      *AgentObey      `yaml:"obey,omitempty"`
	Filter    *AgentFilter    `yaml:"filter,omitempty"`

	Transactions *AgentTransactions `yaml:"transactions,omitempty"`
}

// AgentValidators makes the agent serve the validators, always over TLS.
type AgentValidators struct {
	// Listen is the address for them, as host:port.
	Listen string `yaml:"listen"`
}

// AgentSequencer lets the sequencer push each block's receipts while it executes.
type AgentSequencer struct {
	// Listen is the address for that, as host:port. It asks for no password, so keep it on loopback.
	Listen string `yaml:"listen"`
}

// AgentBatcher puts the agent between the chain's batcher and its node.
type AgentBatcher struct {
	// Listen is where the batcher reads blocks, by JSON-RPC with no password. Guard it as you do the node's own port.
	Listen string `yaml:"listen"`
	// Hold is how long the batcher waits for each new block. The default is 10s.
	Hold time.Duration `yaml:"hold,omitempty"`
	// SoleSource is ignored. Earlier releases wrote it, and their files must load.
	SoleSource bool `yaml:"sole_source,omitempty"`
}

// LoadAgent is [Load] for an agent's configuration.
func LoadAgent(path string) (*Agent, error) { return load(path, ParseAgent) }

// ParseAgent is [LoadAgent] for the text of a file in dir.
func ParseAgent(text []byte, dir string) (*Agent, error) {
	a, err := decode[Agent](text)
	if err != nil {
		return nil, err
	}
	if err := (References{}).Expand(a, dir); err != nil {
		return nil, err
	}
	a.fillDefaults()
	paths := []*string{&a.DataDir, &a.KeyFile}
	if a.Engine != nil {
		paths = append(paths, &a.Engine.JWTSecretFile)
	}
	if a.Belay != nil && a.Belay.CAFile != "" {
		paths = append(paths, &a.Belay.CAFile)
	}
	return a, errors.Join(makeAbsolute(dir, paths...), refuseBareParts(text), a.check())
}

// Marshal returns the text of a file.
func (a *Agent) Marshal() ([]byte, error) { return encode(a) }

func (a *Agent) fillDefaults() {
	fill(&a.DataDir, "data")
	fill(&a.KeyFile, DefaultAgentKeyFile)
	a.fillStockDefaults()
	if a.Batcher != nil {
		fill(&a.Batcher.Hold, defaultHold)
	}
}

func (a *Agent) check() error {
	var p problems
	p.require(a.Chain != message.ChainID{}, "chain", "give the chain's ID")
	p.nodeURL("node", a.Node)
	hasPart := a.Validators != nil || a.Batcher != nil || a.AsksBelay()
	p.require(hasPart, "validators, batcher, filter, obey and engine.listen", "give at least one")
	if a.Validators != nil {
		p.address("validators.listen", a.Validators.Listen)
	}
	p.require(!a.Receipts || a.Validators != nil, "receipts", "give validators.listen too")
	if a.Sequencer != nil {
		p.address("sequencer.listen", a.Sequencer.Listen)
		p.require(a.Receipts, "sequencer", "set receipts: true too")
	}
	if b := a.Batcher; b != nil {
		p.address("batcher.listen", b.Listen)
		p.require(b.Hold >= time.Millisecond && b.Hold <= maxHold, "batcher.hold", "want 1ms to %v, not %v", maxHold, b.Hold)
	}
	p.optionalURL("rollup_node", a.RollupNode)
	p.stockParts(a)
	return errors.Join(p...)
}

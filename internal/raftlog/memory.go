package raftlog

import (
	"os"

	"github.com/go-json-experiment/json"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// A folder that is replaced, by an old one or for a restore, takes with it the name of the history that it held. Then nothing
// shows that other folders of that history were given up, and the voters wait for an operator. The memory file spares them that, and keeps
// revoked names through a restore. No acknowledged write rests on it, so a validator goes on if it cannot be written.

// recall returns what the memory file holds, if anything.
func (c Config) recall() (memory protocol.Memory) {
	if text, err := os.ReadFile(c.MemoryFile); err != nil || json.Unmarshal(text, &memory) != nil {
		return protocol.Memory{}
	}
	return memory
}

func (c Config) remember(memory protocol.Memory) {
	err := durable.Replace(c.MemoryFile, func(draft *os.File) error { return json.MarshalWrite(draft, memory) })
	if err != nil {
		c.Logger.Warn("cannot note the log's history beside the configuration; after a restore here, the other voters' folders `log` may have to be moved away", "error", err)
	}
}

// forget is for a new cluster, which has revoked nobody.
func (c Config) forget() { _ = os.Remove(c.MemoryFile) } // Usually there is none.

package obey

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/base/format"
)

const planFormat = 1

// plan is what the agent must remember of a rebuild that is under way. Each field is saved before the call that it
// accounts for. So whatever the agent has stopped, the next process starts, and it starts nothing else.
type plan struct {
	// Owed is the newest order for which anything is stopped or withheld. Left is set if the node, when it last
	// answered, had another block at that height.
	Owed order `json:"owed,omitzero"`
	Left bool  `json:"left,omitempty"`
	// Conductors names those that the agent has paused. Sequencer and Batcher are set if it has stopped them.
	Conductors []string `json:"conductors,omitempty"`
	Sequencer  bool     `json:"sequencer,omitempty"`
	Batcher    bool     `json:"batcher,omitempty"`
	// Leader is the conductor that led as the first was paused, and so the one of the agent's own sequencer.
	Leader raftServer `json:"leader,omitzero"`
	// BatcherUnsure is set if a call to stop the batcher has had no reply. An operator may have stopped it before.
	BatcherUnsure bool `json:"batcherUnsure,omitempty"`
	// StoodInFor is the last block for which the agent, as a standby's, has seen the batcher stopped.
	StoodInFor api.Block `json:"stoodInFor,omitzero"`
	// LastOrdered is the last block that Belay has wanted replaced while the agent stood in. The node may lack it.
	LastOrdered api.Block `json:"lastOrdered,omitzero"`
	// Order and Recipe are set once the agent begins to move the head, as the node may then forget the old blocks.
	Order  order          `json:"order,omitzero"`
	Recipe *engine.Recipe `json:"recipe,omitempty"`
	// Built is the last replacement that the agent has come to adopt.
	Built api.Block `json:"built,omitzero"`
	// OldHead is the highest that the node has been since the sequencer stopped.
	OldHead uint64 `json:"oldHead,omitempty"`
}

func (p *plan) begun() bool { return p.stoppedAny() || p.Recipe != nil || p.Owed != (order{}) }

func (p *plan) stoppedAny() bool { return len(p.Conductors) > 0 || p.Sequencer || p.Batcher }

// savedPlan is the content of the file.
type savedPlan struct {
	Format uint64 `json:"format"`
	plan
}

type planFile struct {
	// folder holds the lock.
	folder *os.File
	path   string
}

func openPlan(dataDir string) (*planFile, plan, error) {
	folder, err := durable.LockFolder(filepath.Join(dataDir, "obey"), "agent")
	if err != nil {
		return nil, plan{}, err
	}
	f := &planFile{folder, filepath.Join(folder.Name(), "plan")}
	saved, err := f.read()
	if err != nil {
		f.close()
	}
	return f, saved, err
}

func (f *planFile) read() (plan, error) {
	text, err := os.ReadFile(f.path)
	if errors.Is(err, fs.ErrNotExist) {
		return plan{}, nil
	} else if err != nil {
		return plan{}, err
	}
	var saved savedPlan
	err = json.Unmarshal(text, &saved)
	if saved.Format > planFormat {
		return plan{}, format.Later(f.path, saved.Format, planFormat)
	}
	if err != nil {
		return plan{}, fmt.Errorf("%s is damaged: %w. Delete it, and start the chain's sequencer, batcher and "+
			"conductors if they are stopped", f.path, err)
	}
	saved.Owed = cmp.Or(saved.Owed, saved.Order) // 659892ff saved only the order for which it moved the head.
	return saved.plan, nil
}

func (f *planFile) close() { f.folder.Close() }

// amend changes the plan, and saves it. A disk that fails stops no rebuild, or the invalid block would be posted.
// A crash then leaves the programs stopped for an operator.
func (o *Obeyer) amend(change func(*plan)) {
	before := o.plan
	if change(&o.plan); !reflect.DeepEqual(before, o.plan) {
		o.save()
	}
}

func (o *Obeyer) save() {
	err := durable.Replace(o.file.path, func(draft *os.File) error {
		return json.NewEncoder(draft).Encode(savedPlan{planFormat, o.plan})
	})
	if err != nil && reflect.DeepEqual(o.plan, plan{}) {
		_ = os.Remove(o.file.path) // That needs no room. The next process must not finish this rebuild again.
	}
	if err != nil && o.unsaved.Load() == nil {
		o.logger.Error(troubleUnsaved, "error", err)
	}
	o.unsaved.Store(err)
}

const troubleUnsaved = "the progress of a rebuild cannot be saved"

package obey

import (
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"strings"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/base/format"
)

const planFormat = 2

// plan is what the agent keeps on its own disk. What it has stopped is in the agreed record, and not here.
type plan struct {
	// Name stands for this agent, and its sequencer, in the record.
	Name string `json:"name"`
	// Record is the last that the agent has read or written. It keeps a sequencer from sealing just after a restart,
	// and is put back if a restore has lost it.
	Record api.RebuildRecord `json:"record,omitzero"`
	// Withheld, unless zero, is the height from which the batcher gets no block.
	Withheld uint64 `json:"withheld,omitempty"`
	// Order and Recipe are set while the agent moves the head, as the node may then forget the old blocks.
	Order  order          `json:"order,omitzero"`
	Recipe *engine.Recipe `json:"recipe,omitempty"`
	// Built is the last block that the agent has come to make the head, until the rollup node follows it.
	Built api.Block `json:"built,omitzero"`
	// Inherited is set until the record has what a plan of format 1 had stopped.
	Inherited *inherited `json:"inherited,omitempty"`
}

// newName is unlike any other agent's, even on one host, and says where the agent runs.
func newName() string {
	host, _ := os.Hostname()
	return fmt.Sprintf("%.64s-%s", printable(host), strings.ToLower(rand.Text()[:6]))
}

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
	if err == nil && saved.Format < planFormat {
		err = saved.readFormat1(text)
	}
	if err != nil {
		return plan{}, fmt.Errorf("%s is damaged: %w. Delete it. The agent then has a new name, so if a rebuild waits "+
			"for the old one, run `belay rebuild start`", f.path, err)
	}
	return saved.plan, nil
}

func (f *planFile) close() { f.folder.Close() }

// amend changes the plan, and saves it. A disk that fails stops no rebuild, or the invalid block would be posted.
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
	if err != nil && o.unsaved.Load() == nil {
		o.logger.Error(troubleUnsaved, "error", err)
	}
	o.unsaved.Store(err)
}

const troubleUnsaved = "the progress of a rebuild cannot be saved"

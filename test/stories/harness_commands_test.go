package stories

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/internal/base/machine"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/provision"
	"github.com/meridian-network/belay/internal/recovery"
	"github.com/meridian-network/belay/test/fakeclock"
	"github.com/meridian-network/belay/test/proctest"
)

// command is the test binary acting as `belay restore` or `belay recover`. Variables stand for its flags.
// In real time that needs a process of its own, as the children that other stories start would inherit its locks.
type command struct {
	args, env []string
	out       io.Writer
}

// outputOf is [exec.Cmd.CombinedOutput] for such a command. On the fake clock it is run in this process.
func outputOf(cmd *exec.Cmd) ([]byte, error) {
	if !fakeclock.On() {
		return cmd.CombinedOutput()
	}
	var said proctest.Transcript
	c := command{cmd.Args, cmd.Env, &said}
	if !c.isOne() || slices.ContainsFunc(c.env, func(setting string) bool { return !strings.HasPrefix(setting, "BELAY_STORY_") }) {
		needsRealProcesses("another program, or a variable")
	}
	err := c.run()
	return []byte(said.String()), err
}

func (c command) lookUp(variable string) (value string, given bool) {
	for _, setting := range slices.Backward(c.env) {
		if value, given = strings.CutPrefix(setting, variable+"="); given {
			return value, true
		}
	}
	return "", false
}

func (c command) get(variable string) string {
	value, _ := c.lookUp(variable)
	return value
}

func (c command) has(variable string) bool { return c.get(variable) != "" }

func (c command) isOne() bool {
	return c.has(restoreVariable) || c.has(recoverVariable) || c.has(skipVariable)
}

// run prints its error too.
func (c command) run() (err error) {
	switch {
	case c.has(recoverVariable):
		err = c.with(c.get(recoverVariable), c.recover)
	case c.has(skipVariable):
		err = c.with(c.args[2], c.restoreWithoutA)
	default:
		err = c.with(c.args[4], c.restore)
	}
	if err != nil {
		fmt.Fprintln(c.out, err)
	}
	return err
}

// with gives an action what all have in common.
func (c command) with(configPath string, action func(context.Context, recovery.Restoration) error) error {
	cfg, err := config.Load(configPath)
	if err != nil {
		return err
	}
	ctx := context.Background()
	if fakeclock.On() {
		host := newHost(cfg)
		defer host.Close()
		ctx = machine.With(ctx, host)
	} else {
		resolveLinks(cfg.Listen.Peer)
	}
	return action(ctx, recovery.Restoration{
		Config: cfg, By: "a story", Logger: slog.New(slog.NewTextHandler(c.out, nil)),
		Approve: func([]provision.Left) error { return nil }, Copy: c.copyFor(cfg),
	})
}

func (c command) recover(ctx context.Context, r recovery.Restoration) error {
	r.Takeover, r.Copy, r.ForgetSecrets = c.printTakeover, c.get(copyVariable), c.has(forgetVariable)
	_, err := r.FromVoter(ctx)
	return err
}

func (c command) restore(ctx context.Context, r recovery.Restoration) error {
	r.Approve = func(left []provision.Left) error {
		for _, l := range left {
			fmt.Fprintln(c.out, "voided", l.First.Hash)
		}
		return nil
	}
	r.Takeover, r.Drill = c.printTakeover, c.has(drillVariable)
	r.ForgetSecrets = c.has(forgetVariable)
	if c.has(skipSettlementVariable) {
		r.Skipped = append(r.Skipped, r.Config.Network.Settlement.ID)
	}
	return fromBackup(ctx, r, c.args[2])
}

func (c command) restoreWithoutA(ctx context.Context, r recovery.Restoration) error {
	r.Skipped = append(r.Skipped, r.Config.Network.Chains[0].ID)
	return fromBackup(ctx, r, c.args[1])
}

func fromBackup(ctx context.Context, r recovery.Restoration, path string) error {
	backup, err := os.Open(path)
	if err != nil {
		return err
	}
	defer backup.Close()
	return r.FromBackup(ctx, backup)
}

// copyFor returns a restore's --copy. Unless the story says otherwise, an operator who has no archive says so.
func (c command) copyFor(cfg *config.Config) string {
	if name, given := c.lookUp(copyVariable); given || cfg.Archive != nil || c.has(drillVariable) {
		return name
	}
	return recovery.NoCopy
}

// printTakeover leaves out the prefix, as [node.restoreFrom] counts those.
func (c command) printTakeover(code hexutil.Bytes) { fmt.Fprintf(c.out, "takeover=%x\n", []byte(code)) }

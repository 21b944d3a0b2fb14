package main

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/meridian/internal/entry"
	"github.com/meridian-network/belay/meridian/internal/runner"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

func entriesCommand() *cobra.Command {
	var f roleFlags
	var members map[string]string
	const example = " --dir nodes \\\n    --nodes entry-0=:8600,entry-1=:8601 \\\n" +
		"    --chains http://a:8545,http://a:8547 --validators http://v:8547"
	cmd := f.command("entries", "Run several entry points in one process", example, func(ctx context.Context) error {
		return f.runEntries(ctx, members)
	})
	f.declareNetwork(cmd)
	cmd.Flags().StringToStringVar(&members, "nodes", nil, "each entry point's name, and the host:port that it takes orders on")
	cmd.Flags().StringVar(&f.dir, "dir", "", "each entry point gets DIR/NAME, and waits for its key in DIR/NAME/key")
	requireFlags(cmd, "nodes", "dir")
	return cmd
}

func (f *roleFlags) runEntries(ctx context.Context, members map[string]string) error {
	if err := f.checkClient(f.workload.Cluster.EntryPoints); err != nil {
		return err
	}
	var all []entry.Options
	for member, listen := range members {
		name, own := workload.Node(member), *f
		if !slices.Contains(f.workload.EntryNodes(), name) {
			return fmt.Errorf("--nodes: %q is not an entry point in this workload", name)
		}
		own.index, own.listen, own.dir = name.Index(), listen, filepath.Join(f.dir, member)
		own.keyFile = filepath.Join(own.dir, runner.KeyFile)
		all = append(all, own.entryOptions())
	}
	return entry.RunProcess(ctx, all...)
}

func (f *roleFlags) entryOptions() entry.Options {
	return entry.Options{
		Workload: f.workload, Index: f.index, Start: f.start, Endless: f.endless, Dir: f.dir, Listen: f.listen,
		Chains: f.chains, Validators: f.validators, KeyFile: f.keyFile,
	}
}

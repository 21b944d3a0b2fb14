package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/validator"
)

const platform = runtime.GOOS + "/" + runtime.GOARCH

func versionText() string {
	return fmt.Sprintf("%s (%s, %s)", validator.Version(), runtime.Version(), platform)
}

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version", Args: cobra.NoArgs}
	out := newOutput(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		return out.show(map[string]string{"version": validator.Version(), "go": runtime.Version(), "platform": platform}, func() {
			out.line("belay %s", versionText())
		})
	}
	return cmd
}

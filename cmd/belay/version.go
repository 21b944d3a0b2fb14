package main

import (
	"runtime"

	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/internal/validator"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version", Args: cobra.NoArgs}
	out := newOutput(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		version := validator.Version()
		platform := runtime.GOOS + "/" + runtime.GOARCH
		return out.show(map[string]string{"version": version, "go": runtime.Version(), "platform": platform}, func() {
			out.line("belay %s (%s, %s)", version, runtime.Version(), platform)
		})
	}
	return cmd
}

package main

import (
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"
)

func versionCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "version", Short: "Print the version", Args: cobra.NoArgs}
	out := newOutput(cmd)
	cmd.RunE = func(*cobra.Command, []string) error {
		version := "unknown"
		if build, ok := debug.ReadBuildInfo(); ok {
			version = build.Main.Version // a tag, or the commit's time and hash
		}
		platform := runtime.GOOS + "/" + runtime.GOARCH
		return out.show(map[string]string{"version": version, "go": runtime.Version(), "platform": platform}, func() {
			out.line("belay %s (%s, %s)", version, runtime.Version(), platform)
		})
	}
	return cmd
}

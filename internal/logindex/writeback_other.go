//go:build !linux

package logindex

import "os"

// startWriteback needs sync_file_range, which only Linux has.
func startWriteback(*os.File) {}

//go:build !linux

package logindex

import "os"

func readsAtRandom(*os.File) {}

func willRead(*os.File, int64, int64) {}

func uncache(*os.File) {}

func willReadOnce(string, int64, int64) {}

func readIfCached(uintptr, []byte, int64) bool { return false }

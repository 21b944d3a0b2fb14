#!/usr/bin/env bash
# Builds a program whose wall clock meridian can set wrong: scripts/build-with-wrong-clock.sh bin/belay-wrong-clock ./cmd/belay
# Its own source is as it stands. Only Go's time.Now is changed, and its monotonic reading is not. See meridian/internal/fault/clock.go.
set -euo pipefail
overlay=$(mktemp -d)
trap 'rm -rf "$overlay"' EXIT
time=$(go env GOROOT)/src/time

sed 's/^\tsec, nsec, mono := runtimeNow()$/&; sec += *secondsAhead/' "$time/time.go" >"$overlay/time.go"
grep -q secondsAhead "$overlay/time.go" || { echo "time.Now has changed in this version of Go: mend $0" >&2; exit 1; }
cat >"$overlay/ahead.go" <<'GO'
package time

import (
	"syscall"
	"unsafe"
)

var secondsAhead = func() *int64 {
	path, _ := syscall.Getenv("MERIDIAN_CLOCK")
	file, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	mapped, err := syscall.Mmap(file, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		return new(int64)
	}
	return (*int64)(unsafe.Pointer(&mapped[0]))
}()
GO
printf '{"Replace": {"%s": "%s", "%s": "%s"}}' "$time/time.go" "$overlay/time.go" "$time/ahead.go" "$overlay/ahead.go" >"$overlay/overlay.json"
go build -overlay "$overlay/overlay.json" -o "$@"

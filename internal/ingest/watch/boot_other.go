//go:build !linux

package watch

import "time"

func bootClock() (boot string, uptime time.Duration) { return "", 0 }

//go:build !linux

package machine

import "time"

func (local) BootClock() (boot string, uptime time.Duration) { return "", 0 }

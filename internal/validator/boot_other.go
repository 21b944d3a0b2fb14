//go:build !linux

package validator

import "time"

func bootClock() (boot string, uptime time.Duration) { return "", 0 }

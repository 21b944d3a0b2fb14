//go:build !linux

package admit

import "time"

func setTimeSlice(time.Duration) {}

func yieldCore() {}

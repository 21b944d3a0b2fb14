//go:build !linux

package entry

import "time"

func nap(d time.Duration) { time.Sleep(d) }

package diagnosis

import (
	"strings"
	"testing"
	"time"
)

func TestValidatorsThatDoNotGainSayWhatIsShort(t *testing.T) {
	for name, c := range map[string]struct {
		// gain is what the slowest chain gains in a second. Another gains quickly all along.
		gain time.Duration
		// shortages come in turn.
		shortages []Shortage
		want      string
	}{
		"short of CPU":             {-time.Second, []Shortage{ShortOfCPU}, "falling behind: 1m10s of blocks are unread, and this one is short of CPU."},
		"mostly of bandwidth":      {-time.Second, []Shortage{ShortOfBandwidth, ShortOfBandwidth, ShortOfCPU, ""}, "short of bandwidth."},
		"holding its distance":     {0, []Shortage{ShortOfCPU}, "falling behind"},
		"short, but gaining":       {time.Second, []Shortage{ShortOfCPU}, "catching up"},
		"short only now and again": {-time.Second, []Shortage{"", "", ShortOfCPU}, "catching up"},
	} {
		var progress CatchUp
		text := ""
		for second := range 11 {
			k := time.Duration(second)
			lags := []time.Duration{time.Minute - k*c.gain, 40*time.Second - k*2*time.Second}
			for _, trouble := range progress.Observe(lags, c.shortages[second%len(c.shortages)], time.Unix(int64(second), 0)) {
				text = trouble.Text
			}
		}
		if !strings.Contains(text, c.want) {
			t.Errorf("%s: it says %q, want %q", name, text, c.want)
		}
	}
}

package diagnosis

import (
	"strings"
	"testing"
	"time"
)

func TestCatchingUpGivesTheTimeLeftForTheSlowestChainThatGains(t *testing.T) {
	var c CatchUp
	for second, step := range []struct {
		quick, slow, stuck time.Duration
		want               string
	}{
		{0, 0, 500, ""},
		{300, 300, 501, ""},
		{270, 290, 502, "4m50s of blocks remain, with about 29s left"},
		{240, 280, 503, "4m40s of blocks remain, with about 28s left"},
		{0, 4, 504, ""},
	} {
		lags := []time.Duration{step.quick * time.Second, step.slow * time.Second, step.stuck * time.Second}
		text := ""
		for _, trouble := range c.Observe(lags, "", time.Unix(int64(second), 0)) {
			text += trouble.Text
		}
		if !strings.Contains(text, step.want) || (text == "") != (step.want == "") {
			t.Errorf("at second %d it says %q, want %q", second, text, step.want)
		}
	}
}

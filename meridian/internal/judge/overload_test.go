package judge

import (
	"math"
	"testing"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/history"
)

// overloadedStory has links of 30 Mbit/s from 5 s, of which the load takes 10. The validators are down from 6 s to
// 10 s. A block of 7 s becomes cross-unsafe at the given time. Until 10 s each log takes 100 bytes, and then 400.
func overloadedStory(t *testing.T, risesAt float64) *Report {
	s := newStory(t)
	s.run.Stop, s.run.Limits = storyStart+30*history.Second, &history.Limits{From: storyStart + 5*history.Second, Mbit: 30}
	for second := range 31 {
		for _, v := range s.run.Validators {
			logs := float64(second)
			s.out.Write(&history.Intake{
				At: s.at(logs).now, Node: v.Name, LinkBytes: 10 * bytesPerMbit * logs,
				Logs: logs, NeededLogs: logs, ReceiptBytes: 100*logs + 300*max(logs-10, 0),
			})
		}
	}
	s.show(api.CrossUnsafe, s.at(4).grow(chainA))
	s.at(6).kill("validator-0", 3.999)
	late := s.at(6.999).grow(chainA)
	s.at(12).out.Write(&history.Halt{Sent: s.now, Acked: s.now + 3*history.Second, Number: 1, Chain: history.NoChain})
	s.at(risesAt).show(api.CrossUnsafe, late)
	return s.at(40).judge()
}

func TestTheReportSaysHowLongALagOutlastedItsCause(t *testing.T) {
	o := overloadedStory(t, 19.5).Overload
	if len(o.Lags) != 1 || len(o.HaltMs) != 1 || !o.Lags[0].Level {
		t.Fatalf("got %+v", o)
	}
	lag := o.Lags[0]
	for name, figure := range map[string]struct{ got, want float64 }{
		"the load's Mbit/s": {o.Plenty.Mbit, 10},
		"the most behind":   {lag.MostBehindS, 12},
		"outlasted":         {lag.OutlastedS, 10},
		"useful logs":       {lag.UsefulLogsPerSecond, 0.3},
		"wasted":            {*lag.WastedShare, 0.75},
		"the floor":         {lag.FloorS, 1}, // The backlog is 2 s of load, and the link has room for twice the load.
		"the halt":          {o.HaltMs[0], 3000},
	} {
		if math.Abs(figure.got-figure.want) > 0.01 {
			t.Errorf("%s is %v, want %v", name, figure.got, figure.want)
		}
	}
}

func TestALagThatOutlastsTheLoadIsNotLevel(t *testing.T) {
	if lags := overloadedStory(t, 35).Overload.Lags; len(lags) != 1 || lags[0].Level {
		t.Errorf("got %+v", lags)
	}
}

package transfers

import (
	"testing"

	"github.com/meridian-network/belay/internal/ethrpc"
)

// peakBlock is the logs of an average block, at peak and at the target alike.
const peakBlock = 20_000

var networks = map[string]int{"peak": 12, "target": 120}

// BenchmarkTwoSecondsOfDeliveries encodes and writes a block of each chain.
func BenchmarkTwoSecondsOfDeliveries(b *testing.B) {
	for name, chains := range networks {
		b.Run(name, func(b *testing.B) {
			s, logs := openStore(b, b.TempDir(), 1<<30), newTraffic(chains).logs(0, peakBlock)
			for number := uint64(0); b.Loop(); number++ {
				s.putRound(b, chains, number, logs)
			}
		})
	}
}

func (s *store) putRound(b *testing.B, chains int, number uint64, logs *ethrpc.Logs) {
	for chain := range chains {
		s.putDeliveries(&deliveries{blockAt(chain, number), Link{Time: 2 * number}, consumedOf(logs)})
	}
	must(b, s.deliveries.flush())
}

// BenchmarkFindDeliveries looks for a message of ten minutes ago, at peak.
func BenchmarkFindDeliveries(b *testing.B) {
	s, r := openStore(b, b.TempDir(), 4<<30), newTraffic(networks["peak"])
	first := r.logs(0, peakBlock)
	s.putRound(b, r.chains, 0, first)
	for number := uint64(1); number < 300; number++ {
		s.putRound(b, r.chains, number, r.logs(number, peakBlock))
	}
	for b.Loop() {
		if found := s.consumersOf(first.Consumed[0].Claim); len(found) != r.chains {
			b.Fatalf("found %d deliveries", len(found))
		}
	}
	b.ReportMetric(float64(s.deliveries.diskBytes())/float64(300*r.chains*len(first.Consumed)), "disk-B/message")
}

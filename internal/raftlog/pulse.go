package raftlog

import (
	"context"
	"net/http"
	"time"

	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/peer"
)

// pulse is one byte that each seat sends to each other seat, several times per
// election timeout, and at once when it changes. Being a stream, it shows silence
// whatever the link's delay, and a process's death as soon as its socket closes.
type pulse byte

const (
	pulseAbsent    pulse = iota // no voting member, or no word from it
	pulseOrphaned               // a voter that hears no leader
	pulseFollowing              // a voter that hears one
	pulseLeading                // the leader, hearing a quorum
)

func (c Config) pulseInterval() time.Duration { return c.ElectionTimeout / 5 }

// longSilence is one after which a new connection is likely to wake sooner than the old.
func (c Config) longSilence() time.Duration { return 7 * c.ElectionTimeout }

func (s *seat) sendPulses(w http.ResponseWriter, r *http.Request) {
	conn, err := peer.Accept(w, r)
	if err != nil {
		return
	}
	defer conn.Close()
	for {
		now, changed := s.pulse.Watch()
		if _, err := conn.Write([]byte{byte(now)}); err != nil {
			return
		}
		// Not the log's context: pulses go on while a closing leader hands over.
		sleep.Unless(context.Background(), s.cfg.pulseInterval(), changed)
	}
}

// listen passes on the pulses from an address, and calls lost whenever the stream breaks.
func listen(ctx context.Context, cfg Config, address string, hear func(pulse), lost func()) {
	for ok := true; ok; ok = sleep.For(ctx, cfg.pulseInterval()) {
		conn, err := cfg.Transport.Dial(ctx, address, pulsePath)
		if err != nil {
			continue
		}
		detach := context.AfterFunc(ctx, func() { _ = conn.Close() })
		var buffer [256]byte
		for conn.SetReadDeadline(time.Now().Add(cfg.longSilence())) == nil {
			n, err := conn.Read(buffer[:])
			if err != nil || n == 0 {
				break
			}
			hear(pulse(buffer[n-1])) // the earlier ones are history
		}
		lost()
		detach()
		_ = conn.Close()
	}
}

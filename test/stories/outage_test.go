package stories

import (
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meridian-network/belay/test/chaintest"
)

// The link to A's node goes down just as a forgery's source is read again, and all that is sent meanwhile is lost.
// Such a request is given up only after 5 s, so no try can be sooner unless it is sent again. A busy machine may need several tries.
func TestASecondReadingThatIsLostInAnOutageIsSentAgain(t *testing.T) {
	const outage, givenUp, tries = 1500 * time.Millisecond, 4900 * time.Millisecond, 6
	n, v := alone(t)
	for range tries {
		source := n.A.Add(hello)
		v.shows("cross-unsafe", source)
		var mu sync.Mutex
		var lostAt, repeatedAt time.Time
		v.endpoints[n.A].Tamper(chaintest.Everything, func(reply string) string {
			mu.Lock()
			reads := strings.Contains(reply, `"blockHash":"`+source.Hash.Hex())
			if reads && lostAt.IsZero() {
				lostAt = time.Now()
			} else if reads && repeatedAt.IsZero() && time.Since(lostAt) >= outage {
				repeatedAt = time.Now()
			}
			lost := time.Since(lostAt) < outage
			if mu.Unlock(); lost {
				<-t.Context().Done()
			}
			return reply
		})
		forgery := n.B.Add(consume(forged(source.Message(0))))
		v.shows("invalid", forgery)
		mu.Lock()
		took := repeatedAt.Sub(lostAt)
		if mu.Unlock(); took >= outage && took < givenUp {
			return
		}
		t.Logf("it was sent again after %v", took)
		v.shows("cross-unsafe", replace(forgery))
	}
	t.Error("the lost request was always waited out")
}

package protocol_test

import (
	"fmt"
	"testing"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// An operator can make a founder of any stopped voter that has lost all its files. Here one disk is left with a halt.
func TestFoundersBeginNoSecondClusterWhileOneVoterHasALog(t *testing.T) {
	t.Parallel()
	for survivor := range 3 {
		t.Run(fmt.Sprint("v", survivor), func(t *testing.T) {
			w, v := serving(t, 3, 0)
			w.result(v[survivor].append("halt"))
			w.wantAll(v...)
			kill(v...)
			founders := []*validator{v[(survivor+1)%3], v[(survivor+2)%3]}
			for _, founder := range founders {
				founder.disk = disk{state: protocol.State{Founding: true}}
			}
			start(founders...)
			w.wantNoAnswer(founders...)

			if err := founders[0].skip(v[survivor].name); err != nil {
				t.Fatal(err)
			}
			w.wantNoAnswer(founders...)
			founders[0].awaitProblem("no voter has a log")

			start(v[survivor])
			w.wantAll(v...)
		})
	}
}

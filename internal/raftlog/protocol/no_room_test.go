package protocol_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meridian-network/belay/internal/raftlog/protocol"
)

// Raft takes 64 MiB that are not committed. The disks are slow, so these records leave no room for a change.
func TestAChangeThatRaftHasDroppedForWantOfRoomHoldsUpNoOther(t *testing.T) {
	t.Parallel()
	const records, idBytes = 16, 8
	w, v := serving(t, 3, 1)
	w.run(time.Second)
	leader, _ := w.leader()
	for _, one := range v {
		one.writeTime = 10 * ms
	}
	for k := range records {
		record := make([]byte, protocol.MaxRecordBytes-idBytes)
		copy(record, fmt.Sprint("urgent", k))
		leader.request(func(now time.Time) protocol.RequestID { return leader.engine.Append(now, record) }, func(protocol.Result) {})
	}
	change := leader.change(protocol.Revoke, v[3].name)
	if refused := w.result(change).Refused; refused != "" {
		w.fail("the change was refused: %s", refused)
	}
	if now, _ := w.leader(); now != leader {
		w.fail("it took another leader")
	}
}

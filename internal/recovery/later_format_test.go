package recovery

import (
	"testing"

	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// A backup's format does not change when a kind of record is added, so only the records can show that it is too new.
func TestRestoreRefusesALaterVersionsRecord(t *testing.T) {
	network := safety.Encode(&safety.Network{Chains: []safety.ChainSpec{{ID: message.ChainID{1}}}})
	later := append([]byte{200}, safety.Encode(&safety.Halt{Key: "first"})[1:]...)
	if _, err := stateOf(raftlog.Contents{Records: [][]byte{network, later}}); err == nil {
		t.Error("the record is left out, with no error")
	}
}

package settings

import (
	"testing"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/safety"
	"github.com/meridian-network/belay/message"
)

// stateWith returns a cluster's state under some rules. It has been restored, unless noticeBase is zero.
func stateWith(t *testing.T, rules safety.Rules, noticeBase uint64) *safety.State {
	opening := safety.NewRestarted(1, nil)
	opening.Rules = rules
	records := []safety.Record{opening, &safety.Network{
		ExpiryWindowSeconds: 100,
		Settlement:          safety.ChainSpec{ID: message.ChainIDFromUint64(900), Anchor: api.Block{Hash: common.Hash{9}}},
		Chains:              []safety.ChainSpec{{ID: message.ChainIDFromUint64(1), Anchor: api.Block{Hash: common.Hash{1}}}},
	}}
	if noticeBase > 0 {
		records = append(records, &safety.Restored{NoticeBase: noticeBase})
	}
	state := new(safety.State)
	for _, record := range records {
		var err error
		if state, err = state.Apply(record); err != nil {
			t.Fatalf("%T: %v", record, err)
		}
	}
	return state
}

func TestOnlyRevocationsAreRememberedThroughARestoreByAnEarlierRelease(t *testing.T) {
	for name, c := range map[string]struct {
		then, now   *safety.State
		keepsAdmins bool
	}{
		"an earlier release has restored": {stateWith(t, safety.Rules4, 0), stateWith(t, safety.Rules3, 7), false},
		"and so had this one":             {stateWith(t, safety.Rules4, 5), stateWith(t, safety.Rules3, 7), false},
		"this release has restored":       {stateWith(t, safety.Rules4, 0), stateWith(t, safety.Rules4, 7), true},
		"the disks are old":               {stateWith(t, safety.Rules4, 7), stateWith(t, safety.Rules3, 7), true},
	} {
		m := memory{}.in(c.then)
		m.Settings = safety.Settings{
			Admins: []safety.Admin{{Name: "bob", Hash: common.Hash{1}}}, AdminsChosen: true, ChosenAtMS: 1,
			Revoked: []common.Hash{{2}},
		}
		got := merge(safety.Settings{}, m.in(c.now).Settings)
		if keeps := len(got.Admins) > 0 || got.AdminsChosen; keeps != c.keepsAdmins || len(got.Revoked) != 1 {
			t.Errorf("if %s, the settings are %+v", name, got)
		}
	}
}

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
	upgradedAt := func(base uint64) safety.Settings { return LoggedIn(stateWith(t, safety.Rules3, base)) }
	for name, c := range map[string]struct {
		then, now   safety.Settings
		keepsAdmins bool
	}{
		"an earlier release has restored": {upgradedAt(0), upgradedAt(7), false},
		"and had done so before":          {upgradedAt(5), upgradedAt(7), false},
		"this release has restored":       {upgradedAt(0), LoggedIn(stateWith(t, safety.Rules4, 7)), true},
		"the disks are old":               {upgradedAt(7), upgradedAt(7), true},
		"the disks are older still":       {upgradedAt(7), upgradedAt(5), true},
	} {
		remembered := c.then
		remembered.Admins, remembered.Revoked = []safety.Admin{{Name: "bob", Hash: common.Hash{1}}}, []common.Hash{{2}}
		remembered.AdminsChosen, remembered.ChosenAtMS = true, 1
		// Another voter, which remembers nothing else, may be the first to propose settings.
		for _, logged := range []safety.Settings{c.now, merge(safety.Settings{}, merge(c.now, safety.Settings{}))} {
			got := merge(logged, remembered)
			if keeps := len(got.Admins) > 0 || got.AdminsChosen; keeps != c.keepsAdmins || len(got.Revoked) != 1 {
				t.Errorf("if %s, the settings are %+v", name, got)
			}
		}
	}
}

func TestWhatADrillHasSetHoldsInNoOtherCluster(t *testing.T) {
	drill := stateWith(t, safety.Rules4, 5).WithTakeover(safety.PublicKey{}, api.Block{}, true)
	m := memory{}.in(drill)
	m.Settings = safety.Settings{ChosenAtMS: 1, Revoked: []common.Hash{{2}}}
	if got := m.in(drill); !got.Settings.Equal(m.Settings) {
		t.Errorf("the drill itself has %+v", got)
	}
	if got := m.in(stateWith(t, safety.Rules4, 7)); !got.Settings.Equal(safety.Settings{}) || got.drill != 0 {
		t.Errorf("the real cluster has %+v", got)
	}
}

package stories

import (
	"testing"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/meridian-network/belay/api"
)

// The first of the three URLs is that of a voter which was removed, and goes on as a reader.
func TestHaltAndResumePassARemovedVoter(t *testing.T) {
	_, voters := threeVoters(t)
	removed, rest := follower(voters)
	must(t, rest[0].admin.Call(t.Context(), nil, "admin_removeMember", removed.config.Name))
	removed.status()
	for range 20 {
		admin := adminOf(removed, rest[0], rest[1])
		number, err := admin.Halt(t.Context(), api.HaltRequest{Reason: "a drill"})
		must(t, err)
		must(t, admin.Resume(t.Context(), api.ResumeRequest{Halt: hexutil.Uint64(number)}))
	}
	if halts := rest[0].status().Halts; len(halts) > 0 {
		t.Errorf("every halt was resumed, and now there is %+v", halts)
	}
}

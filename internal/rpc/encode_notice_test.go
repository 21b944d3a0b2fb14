package rpc

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

func TestANoticeIsWrittenAsTheStandardLibraryWould(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for round := range 2000 {
		notice := api.Notice{Time: time.UnixMilli(int64(round)).UTC(), Chains: []api.Fall{}}
		changeAField(reflect.ValueOf(&notice).Elem(), random)
		notice.Chains = make([]api.Fall, random.IntN(3))
		for k := range notice.Chains {
			for range random.IntN(20) {
				changeAField(reflect.ValueOf(&notice.Chains[k]).Elem(), random)
			}
			notice.Chains[k].ChainID[0] = byte(k)
		}
		prepared := prepareNotice(notice)
		same := func(only *message.ChainID, falls ...api.Fall) {
			part := notice
			part.Chains = append([]api.Fall{}, falls...)
			want, err := json.Marshal(&part)
			if got := prepared.textFor(only); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("got %s\nwant %s, %v", got, want, err)
			}
		}
		same(nil, notice.Chains...)
		same(&message.ChainID{0xff})
		for _, fall := range notice.Chains {
			same(&fall.ChainID, fall)
		}
	}
}

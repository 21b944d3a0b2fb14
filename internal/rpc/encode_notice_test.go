package rpc

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	jsonv1 "github.com/go-json-experiment/json/v1"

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
		page := []api.Notice{notice, notice}[:round%3]
		want, _ := json.Marshal(page)
		if got, err := marshal(page); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("a page is %s, %v\nwant %s", got, err, want)
		}
		same(nil, notice.Chains...)
		same(&message.ChainID{0xff})
		for _, fall := range notice.Chains {
			same(&fall.ChainID, fall)
		}
	}
}

func BenchmarkWriteAPageOfNotices(b *testing.B) {
	block := new(api.Block)
	page := []api.Notice{{Chains: slices.Repeat([]api.Fall{{FirstReplaced: block, LastReplaced: block, RebuildOn: block}}, 300)}}
	for name, write := range map[string]func(any) ([]byte, error){"library": jsonv1.Marshal, "own": marshal} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, err := write(page); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

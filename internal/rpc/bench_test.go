package rpc_test

import (
	"bytes"
	"context"
	"fmt"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/check"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
)

// agreeable costs nothing, so that only the front door is measured.
type agreeable struct{ rpctest.Backend }

func (*agreeable) Check(_ context.Context, b *check.Batch) {
	for i := range b.Answers {
		b.Answers[i] = api.Answer{Verdict: api.Valid, Level: api.CrossUnsafe}
	}
}

func reportRate(b *testing.B, checks int) {
	b.ReportMetric(float64(b.N*checks)/b.Elapsed().Seconds(), "checks/s")
}

// BenchmarkAnswer goes from a batch of 100 to its reply. Where the keys are in
// another case, the batch takes the long way, through encoding/json.
func BenchmarkAnswer(b *testing.B) {
	server := rpctest.NewServer(new(agreeable))
	for _, accessList := range []bool{true, false} {
		for _, key := range []string{"minLevel", "MINLEVEL"} {
			b.Run(fmt.Sprintf("accessList=%v/%s", accessList, key), func(b *testing.B) {
				body := bytes.ReplaceAll([]byte(batchOf(100, checkCall(accessList))), []byte("minLevel"), []byte(key))
				var reply []byte
				b.ReportAllocs()
				for b.Loop() {
					reply = server.Answer(reply[:0], body)
				}
				reportRate(b, 100)
			})
		}
	}
}

// BenchmarkHTTP runs over loopback. Its clients share the cores with the server.
func BenchmarkHTTP(b *testing.B) {
	door := open(b, rpctest.NewServer(new(agreeable)))
	for checks, body := range map[int]string{1: checkCall(true), 100: batchOf(100, checkCall(true))} {
		b.Run(fmt.Sprint("batch=", checks), func(b *testing.B) {
			var client fasthttp.Client
			defer client.CloseIdleConnections()
			b.SetParallelism(16)
			b.ReportAllocs()
			b.RunParallel(func(pb *testing.PB) {
				var request fasthttp.Request
				var response fasthttp.Response
				request.SetRequestURI(door.URL)
				request.Header.SetMethod(fasthttp.MethodPost)
				request.SetBodyString(body)
				for pb.Next() {
					if err := client.Do(&request, &response); err != nil || bytes.Count(response.Body(), []byte(`"valid"`)) != checks {
						b.Errorf("%v: %.200s", err, response.Body())
					}
				}
			})
			reportRate(b, checks)
		})
	}
}

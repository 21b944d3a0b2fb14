package filter

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"

	"github.com/valyala/fasthttp"

	"github.com/meridian-network/belay/api"
)

func plainCall() string {
	list, _ := json.Marshal(entries)
	return fmt.Sprintf(`{"jsonrpc":"2.0","id":7,"method":"interop_checkAccessList","params":[%s,"cross-unsafe",`+
		`{"timestamp":"0x64","timeout":"0x10","chainID":"0x385"}]}`, list)
}

func post(body string) *fasthttp.RequestCtx {
	request := new(fasthttp.RequestCtx)
	request.Request.Header.SetMethod(http.MethodPost)
	request.Request.Header.SetContentType(contentType)
	request.Request.SetBodyString(body)
	return request
}

// answersAlike reports whether a body is taken for a plain check. go-ethereum's server must then give the same reply.
func (r *rig) answersAlike(t *testing.T, body string) (isPlain bool) {
	quick := post(body)
	if !r.filter.servePlainCheck(t.Context(), quick) {
		return false
	}
	request, general := httptest.NewRequest(http.MethodPost, "/", strings.NewReader(body)), httptest.NewRecorder()
	request.Header.Set("Content-Type", contentType)
	r.filter.ServeHTTP(general, request)
	decode := func(reply []byte) (value any) {
		decoder := json.NewDecoder(strings.NewReader(string(reply)))
		if decoder.UseNumber(); decoder.Decode(&value) != nil {
			t.Errorf("%s gets %q", body, reply)
		}
		return value
	}
	if got, want := quick.Response.Body(), general.Body.Bytes(); !reflect.DeepEqual(decode(got), decode(want)) {
		t.Errorf("%s gets %s, and from the general server %s", body, got, want)
	}
	return true
}

func TestAPlainCheckGetsTheGeneralServersReply(t *testing.T) {
	r := newRig(t)
	for _, answer := range []api.Answer{
		{Verdict: api.Valid, Level: api.CrossUnsafe}, {Verdict: api.Invalid, Reason: api.ReasonInvalidBlock},
	} {
		r.belay.With(func(s *script) { s.Answer = answer })
		for _, c := range []struct {
			old, new string
			isPlain  bool
		}{
			{"", "", true}, {"interop_", "supervisor_", true}, {`"id":7`, `"id":"a \"b\""`, true},
			{`,"chainID":"0x385"`, "", true}, {"0x385", "0x386", true}, {"cross-unsafe", `<\u00e9>`, true},
			{`["0x01`, `["0x09`, true}, {",", " ,\n", true},
			{`"id":7,`, "", false}, {`"id":7`, `"id":null`, false}, {`"id":7`, `"id":[[7]]`, false},
			{`"id":7`, `"id":7,"id":8`, false}, {"2.0", "1.0", false}, {"interop_", "eth_", false},
			{"timestamp", "Timestamp", false}, {`"timestamp":"0x64",`, "", false}, {"0x64", "0x064", false},
			{`"cross-unsafe"`, "null", false}, {`["0x01`, `[null,"0x01`, false}, {`["0x01`, `["0x1`, false},
			{"}]}", "},1]}", false}, {"}]}", "}]}{}", false}, {"{", "[{", false},
		} {
			if body := strings.Replace(plainCall(), c.old, c.new, 1); r.answersAlike(t, body) != c.isPlain {
				t.Errorf("%s is plain: %t", body, !c.isPlain)
			}
		}
	}
}

func TestACheckFromAWebPageIsLeftToTheListenersGuard(t *testing.T) {
	r := newRig(t)
	for name, value := range map[string]string{"Origin": "https://app.example", "Content-Type": "text/plain"} {
		request := post(plainCall())
		if request.Request.Header.Set(name, value); r.filter.servePlainCheck(t.Context(), request) {
			t.Errorf("a check with the %s %s was answered", name, value)
		}
	}
}

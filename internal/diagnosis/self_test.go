package diagnosis

import (
	"testing"
	"time"

	"github.com/meridian-network/belay/api"
)

func TestATroubleBeginsAndEndsOnceWhateverItsWords(t *testing.T) {
	first, second := api.Trouble{Kind: api.TroubleHalted, Halt: 1}, api.Trouble{Kind: api.TroubleHalted, Halt: 2}
	before := []api.Trouble{first, Unready(api.TroubleNoQuorum, "none has answered for 3s")}
	after := []api.Trouble{second, second, Unready(api.TroubleNoQuorum, "none has answered for 4s")}
	begun, ended := Changes(before, after)
	if len(begun) != 1 || begun[0].Halt != 2 || len(ended) != 1 || ended[0].Halt != 1 {
		t.Errorf("%v have begun, and %v ended", begun, ended)
	}
}

func TestACertificateIsATroubleInItsLastThirtyDays(t *testing.T) {
	now := time.Now()
	troubles := map[time.Time]int{{}: 0, now.AddDate(0, 0, 31): 0, now.AddDate(0, 0, 29): 1, now.AddDate(0, 0, -1): 1}
	for expiry, want := range troubles {
		if got := Certificate(now, expiry); len(got) != want {
			t.Errorf("an expiry at %v gives %v", expiry, got)
		}
	}
}

func TestAPublicCertificateIsATroubleInTheLastSixthOfItsLife(t *testing.T) {
	now := time.Now()
	for days, want := range map[[2]int]int{{90, 29}: 0, {90, 14}: 1, {6, 2}: 0, {6, -1}: 1, {730, 31}: 0, {730, 29}: 1} {
		expiry := now.AddDate(0, 0, days[1])
		if got := PublicCertificate(now, expiry.AddDate(0, 0, -days[0]), expiry); len(got) != want {
			t.Errorf("with %d days left of %d, the troubles are %v", days[1], days[0], got)
		}
	}
}

func TestAValidatorIsATroubleOnlyIfItStaysSlow(t *testing.T) {
	h, now := new(Timeline), time.Now()
	for k, step := range []struct {
		slow bool
		want int
	}{{true, 0}, {true, 0}, {false, 0}, {true, 0}, {true, 0}, {true, 1}, {false, 0}} {
		now = now.Add(40 * time.Second)
		self := api.Node{Members: []api.Member{{Name: "v1", Alive: true, Slow: step.slow}}}
		h = h.ObserveValidators(now, Survey{Self: self})
		if got := h.OfValidators(now, nil); len(got) != step.want {
			t.Errorf("step %d gives %v", k, got)
		}
	}
}

func TestAPeerThatWasHeardSinceTheLastSurveyIsNotDown(t *testing.T) {
	now, then := time.Now(), api.Node{Members: []api.Member{{Name: "v1"}, {Name: "v2"}}}
	h := new(Timeline).ObserveValidators(now, Survey{Self: then})
	got := h.HeardSince([]api.Member{{Name: "v1", Alive: true}, {Name: "v2"}}).OfValidators(now, nil)
	if len(got) != 1 || got[0].Name != "v2" {
		t.Errorf("got %v", got)
	}
}

func TestSlowCommitsAreATroubleOnlyIfTheyLastAndThereIsAQuorum(t *testing.T) {
	slow := Survey{CommitsSlowly: true}
	noQuorum := Survey{CommitsSlowly: true, Present: []api.Trouble{{Kind: api.TroubleNoQuorum}}}
	h := new(Timeline)
	for k, survey := range []Survey{slow, slow, {}, noQuorum, noQuorum, noQuorum, slow, slow, slow, {}} {
		h = h.ObserveValidators(time.Now(), survey)
		if got := h.OfValidators(time.Now(), nil); (len(got) == 1) != (k == 8) {
			t.Errorf("survey %d gives %v", k, got)
		}
	}
}

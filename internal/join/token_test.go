package join_test

import (
	"strings"
	"testing"

	"github.com/meridian-network/belay/internal/join"
)

var token = join.Token{Voter: "validator-0", Peer: "10.0.0.1:9652", Authority: [32]byte{1, 2, 3}, Secret: [16]byte{4, 5, 6}}

func TestATokenIsReadAsATerminalMayHaveLeftIt(t *testing.T) {
	text := token.Text()
	for _, typed := range []string{text, strings.ToUpper(text), " '" + text + "'\r\n", text[:60] + "\n  " + text[60:]} {
		if got, err := join.ParseToken(typed); err != nil || got != token {
			t.Errorf("%q gives %v, %v", typed, got, err)
		}
	}
}

func TestNoSlipGivesAnotherToken(t *testing.T) {
	text := token.Text()
	for k := range text {
		slips := []string{text[:k], text[:k] + text[k+1:]}
		for _, c := range "az27-0é" {
			slips = append(slips, text[:k]+string(c)+text[k+1:], text[:k]+string(c)+text[k:])
		}
		for _, slip := range slips {
			if got, err := join.ParseToken(slip); err == nil && got != token {
				t.Fatalf("%q gives %v", slip, got)
			} else if err != nil && !strings.Contains(err.Error(), "token") {
				t.Fatalf("%q gives the error %v", slip, err)
			}
		}
	}
}

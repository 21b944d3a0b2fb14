package config

import (
	"regexp"
	"strings"
	"testing"
)

// A provider's API key is in the path or the query of its URL, or is its password.
func TestANodesURLUnderAWrongKeyIsNotEchoed(t *testing.T) {
	const listen = `
cluster: belay
abandon_after: 1m
listen:
  rpc: 127.0.0.1:1
  hosts:
    - a.example
  origins:
    - https://a.example
  proxies:
    - 10.0.0.1
`
	value, key := regexp.MustCompile(`(: |- )[^:]*(:\S.*)?$`), regexp.MustCompile(`( |^)\w+:`)
	lines, refused := strings.Split(shortest+listen, "\n"), 0
	for _, url := range []string{"https://node.example/v3/SECRET", "wss://node.example?key=SECRET", "https://user:SEC/RET@node.example"} {
		for k, line := range lines {
			for _, wrong := range []string{value.ReplaceAllString(line, "${1}"+url), key.ReplaceAllString(line, "${1}"+url+":")} {
				_, err := Parse([]byte(strings.Join(lines[:k], "\n")+"\n"+wrong+"\n"+strings.Join(lines[k+1:], "\n")), "/srv")
				if err == nil {
					continue
				}
				if refused++; strings.Contains(err.Error(), "RET") {
					t.Errorf("the line %q gives: %v", wrong, err)
				}
			}
		}
	}
	if refused < 60 {
		t.Errorf("only %d files were refused", refused)
	}
}

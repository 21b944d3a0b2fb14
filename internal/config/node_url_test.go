package config

import (
	"errors"
	"strings"
	"testing"
)

func TestBadHeadersInANodesURLAreRefusedAndNotEchoed(t *testing.T) {
	for _, list := range []string{"SECRET", "Key: SECRET==", "Key=SECRET%0D%0AX: y", "Key=SECRET%", "host=SECRET", "Key="} {
		var p problems
		p.nodeURL("node", "https://node.example#"+list)
		if err := errors.Join(p...); err == nil || strings.Contains(err.Error(), "SECRET") {
			t.Errorf("%q gives: %v", list, err)
		}
	}
}

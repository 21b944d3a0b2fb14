//go:build crashpoints

package stories

import "github.com/meridian-network/belay/internal/base/crashpoint"

func crashAt(point string) string { return crashpoint.Variable + "=" + point }

func (v *node) crashes() {
	v.t.Helper()
	v.logs("crash point reached")
	v.exitCode()
}

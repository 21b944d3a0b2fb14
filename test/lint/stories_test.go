package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"
)

// onRealSockets has what would stop the fake clock, or miss its network, and what a story uses instead.
var onRealSockets = map[string]string{
	"client.New": "newClient", "client.NewAdmin": "newAdmin", "client.NewAdminTLS": "newAdminTLS", "peer.New": "newTransport",
	"httptest.NewServer": "testnet.NewServer", "net.Listen": "testnet.Listen",
	"net.Dial": "testnet.Dial", "net.DialTimeout": "testnet.Dial", "net.Dialer": "testnet.Dial", "agent.Run": "agenttest.New",
	"restore.CombinedOutput": "outputOf", "recovery.CombinedOutput": "outputOf",
}

var alwaysInRealTime = regexp.MustCompile(`^//go:build .*(timed|floods)`)

// socketsIn returns each use of those by a function that does not ask for real processes.
func socketsIn(t *testing.T, name string, text []byte) (found []string) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, text, parser.SkipObjectResolution)
	if err != nil {
		t.Fatal(err)
	}
	for _, decl := range file.Decls {
		nodes := slices.Collect(ast.Preorder(decl))
		asks := slices.ContainsFunc(nodes, func(node ast.Node) bool {
			name, is := node.(*ast.Ident)
			return is && name.Name == "needsRealProcesses"
		})
		for _, node := range nodes {
			if used, is := node.(*ast.SelectorExpr); is && !asks && onRealSockets[types.ExprString(used)] != "" {
				found = append(found, files.Position(used.Pos()).String()+": use "+onRealSockets[types.ExprString(used)]+", or call needsRealProcesses first")
			}
		}
	}
	return found
}

func TestAStoryOpensASocketOnlyInRealTime(t *testing.T) {
	names, _ := filepath.Glob("../stories/*_test.go")
	if len(names) == 0 {
		t.Fatal("there are no stories")
	}
	for _, name := range names {
		text, err := os.ReadFile(name)
		if err != nil {
			t.Fatal(err)
		}
		if alwaysInRealTime.Match(text) || filepath.Base(name) == "harness_fake_clock_test.go" {
			continue
		}
		for _, problem := range socketsIn(t, name, text) {
			t.Error(problem)
		}
	}
}

func TestASocketInAStoryIsFound(t *testing.T) {
	const story = `package a; func f() { net.Dial("tcp", "") }; func g() { needsRealProcesses(""); net.Dial("tcp", "") }`
	if found := socketsIn(t, "a.go", []byte(story)); len(found) != 1 {
		t.Errorf("found %q", found)
	}
}

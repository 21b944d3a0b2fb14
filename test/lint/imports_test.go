package lint

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
)

const module = "github.com/meridian-network/belay/"

// A rule binds the files under some folders, tests aside. Packages of this module go by their folder.
// A folder with "!" before it is exempt.
type rule struct {
	why   string
	binds []string
	// breaks reports whether a package may not be reached, directly or through others of this module.
	breaks func(pkg string) bool
}

var (
	simulator = []string{"meridian", "workloads"}
	public    = []string{"message", "api", "client"}
	// pure is all that the core may import. None of it does I/O, but for what impure names.
	pure = []string{
		"api", "message", "internal/base/format", "internal/base/rawheader",
		"bytes", "cmp", "encoding/binary", "encoding/hex", "encoding/json", "errors", "fmt", "hash/crc32", "hash/fnv", "iter", "maps",
		"math", "math/bits", "reflect", "slices", "sort", "strconv", "strings", "sync", "time", "unicode/utf8",
		"github.com/benbjohnson/immutable", "github.com/holiman/uint256",
		"github.com/ethereum/go-ethereum/common", "github.com/ethereum/go-ethereum/common/hexutil",
		"github.com/ethereum/go-ethereum/crypto", "github.com/ethereum/go-ethereum/rlp",
		"crypto/ed25519", // Its signatures are deterministic.
	}
	impure = []string{"ed25519.GenerateKey", "time.Now", "time.Since", "time.Until", "time.Sleep", "time.After", "time.Tick", "time.New", "time.Local", "fmt.Print", "fmt.Scan"}
)

var rules = []rule{
	{"the core does no I/O, and has no randomness", []string{"internal/safety"},
		func(pkg string) bool { return !slices.Contains(pure, pkg) }},
	{"the public packages stand alone", public,
		func(pkg string) bool { return under(pkg, "internal", "cmd", "meridian") }},
	{"belay does not import the simulator", []string{"cmd/belay", "internal/validator"},
		func(pkg string) bool { return under(pkg, simulator...) }},
	{"only the commands use the shell, which joins the other packages", []string{"internal/operator", "internal"},
		func(pkg string) bool { return pkg == "internal/validator" }},
	{"only the shell uses the front door", []string{"internal/check", "internal", "!internal/validator", "!internal/rpc"},
		func(pkg string) bool { return under(pkg, "internal/rpc") }},
	{"admission and a call's caller stand below all that they serve", []string{"internal/admit", "internal/caller"},
		func(pkg string) bool { return under(pkg, "internal") && !under(pkg, "internal/base") }},
	{"the log index's store uses no network",
		[]string{"internal/logindex", "!internal/logindex/fill", "!internal/logindex/archive", "!internal/logindex/indextest"},
		func(pkg string) bool { return under(pkg, "internal") && !under(pkg, "internal/base") }},
	{"the gate looks at no log, and so starts no fetch", []string{"internal/verdict"},
		func(pkg string) bool { return under(pkg, "internal/logindex", "internal/match") }},
	{"the archive knows no peer and no chain's node", []string{"internal/logindex/archive"},
		func(pkg string) bool { return under(pkg, "internal/logindex/fill", "internal/peer", "internal/ethrpc") }},
	{"the configuration only describes a validator", []string{"internal/config"},
		func(pkg string) bool { return under(pkg, "internal") && !under(pkg, "internal/base") }},
	{"side files are kept with no knowledge of what they mean", []string{"internal/notes"},
		func(pkg string) bool {
			return under(pkg, "internal") && !under(pkg, "internal/base", "internal/config")
		}},
	{"the simulator knows a validator only by its configuration and its API", simulator,
		func(pkg string) bool {
			// It borrows huge pages and Keccak for speed. After each run, go-ethereum checks a sample of the hashes.
			return under(pkg, "internal") && !under(pkg, "internal/config", "internal/base/hashing", "internal/base/hugepage")
		}},
	{"the strict check hashes for itself", []string{"meridian/strict"},
		func(pkg string) bool { return pkg == "internal/base/hashing" }},
	{"the judge knows only the history, so that one mistake cannot hide on both sides", []string{"meridian/internal/judge"},
		func(pkg string) bool {
			return under(pkg, "internal", "client", "meridian") && pkg != "meridian/internal/history"
		}},
}

func under(pkg string, folders ...string) bool {
	return slices.ContainsFunc(folders, func(folder string) bool { return strings.HasPrefix(pkg+"/", folder+"/") })
}

var notSource = []string{".git", "node_modules", "testdata", "runs"}

// tree holds each package's files, whatever their build tags.
type tree map[string][]*ast.File

func parse(t *testing.T, root fs.FS) tree {
	t.Helper()
	packages := tree{}
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(notSource, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		packages[path.Dir(name)] = append(packages[path.Dir(name)], file)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return packages
}

// reach notes, for each package that pkg leads to, one that imports it.
func (packages tree) reach(pkg string, importers map[string]string) map[string]string {
	for _, file := range packages[pkg] {
		for _, spec := range file.Imports {
			imported, _ := strconv.Unquote(spec.Path.Value)
			if imported = strings.TrimPrefix(imported, module); importers[imported] == "" {
				importers[imported] = pkg
				packages.reach(imported, importers)
			}
		}
	}
	return importers
}

func (packages tree) violations() (found []string) {
	for pkg := range packages {
		for imported, importer := range packages.reach(pkg, map[string]string{}) {
			for _, r := range rules {
				if under(pkg, r.binds...) && !under("!"+pkg, r.binds...) && r.breaks(imported) {
					found = append(found, importer+" imports "+imported+", but "+r.why)
				}
			}
		}
	}
	for _, file := range packages["internal/safety"] {
		for node := range ast.Preorder(file) {
			if what := impurity(node); what != "" {
				found = append(found, "the core must be pure, but has "+what)
			}
		}
	}
	slices.Sort(found)
	return slices.Compact(found)
}

func impurity(node ast.Node) string {
	switch node := node.(type) {
	case *ast.GoStmt, *ast.ChanType:
		return "a goroutine or a channel"
	case *ast.SelectorExpr:
		if pkg, ok := node.X.(*ast.Ident); ok {
			name := pkg.Name + "." + node.Sel.Name
			if slices.ContainsFunc(impure, func(prefix string) bool { return strings.HasPrefix(name, prefix) }) {
				return name
			}
		}
	}
	return ""
}

func TestHouseRules(t *testing.T) {
	packages := parse(t, os.DirFS("../.."))
	for _, r := range rules {
		if len(packages[r.binds[0]]) == 0 {
			t.Errorf("there is no %s, so nothing shows that %s", r.binds[0], r.why)
		}
	}
	for _, violation := range packages.violations() {
		t.Error(violation)
	}
}

func TestEachRuleCanBeBroken(t *testing.T) {
	imports := func(pkg string) string { return "import _ " + strconv.Quote(module+pkg) }
	for want, files := range map[string]map[string]string{
		"no randomness":   {"internal/safety": `import "math/rand"`},
		"no I/O":          {"internal/safety": imports("api"), "api": `import "os"`},
		"time.Now":        {"internal/safety": `import "time"; var now = time.Now()`},
		"goroutine":       {"internal/safety": `func f() { go f() }`},
		"stand alone":     {"client": imports("internal/rpc")},
		"the simulator":   {"cmd/belay": imports("internal/rpc"), "internal/rpc": imports("meridian/internal/chain")},
		"and its API":     {"meridian/internal/entry": imports("internal/safety")},
		"use the shell":   {"internal/operator": imports("internal/validator")},
		"the front door":  {"internal/query": imports("internal/rpc"), "internal/validator": imports("internal/rpc")},
		"stand below":     {"internal/admit": imports("internal/check")},
		"uses no network": {"internal/logindex": imports("internal/peer")},
		"knows no peer":   {"internal/logindex/archive": imports("internal/ethrpc")},
		"only describes":  {"internal/config": imports("internal/provision")},
		"side files":      {"internal/notes": imports("internal/safety")},
		"the judge knows": {"meridian/internal/judge": imports("meridian/internal/sequencer")},
	} {
		root := fstest.MapFS{}
		for pkg, body := range files {
			root[pkg+"/a.go"] = &fstest.MapFile{Data: []byte("package a; " + body)}
		}
		if found := parse(t, root).violations(); len(found) != 1 || !strings.Contains(found[0], want) {
			t.Errorf("%v: want one violation with %q, got %q", files, want, found)
		}
	}
}

package main

import (
	"fmt"
	"go/ast"
	"go/types"
	"path"
	"strconv"
	"strings"
	"testing"
)

// unrewritable says what of a node the rewriting, which goes by syntax alone, would miss or get wrong.
func unrewritable(node ast.Node, info *types.Info) string {
	switch n := node.(type) {
	case *ast.RangeStmt:
		if _, is := info.TypeOf(n.X).Underlying().(*types.Chan); is {
			return "a range over a channel would block the scheduler; receive in a loop"
		}
	case *ast.GoStmt:
		if len(n.Call.Args) > 0 {
			return "the arguments of a go statement would be evaluated too late; use a closure"
		}
	case *ast.ImportSpec:
		imported, _ := strconv.Unquote(n.Path.Value)
		if name := path.Base(strings.TrimSuffix(imported, "/v2")); n.Name != nil && twins[name] != nil {
			return "under another name, this package would keep the real clock or the real random numbers"
		}
	case *ast.SelectorExpr:
		if f, is := info.Uses[n.Sel].(*types.Func); is && waitsUnseen[f.FullName()] {
			return f.FullName() + " would wait unseen by the scheduler"
		}
	}
	return ""
}

var waitsUnseen = map[string]bool{
	"reflect.Select": true, "io.Pipe": true, "net.Pipe": true,
	"(*golang.org/x/sync/semaphore.Weighted).Acquire": true,
}

func checkerAtRoot(t *testing.T) checker {
	t.Chdir("../../..")
	c, err := newChecker()
	if err != nil {
		t.Fatal(err)
	}
	return c
}

// check returns what is wrong with a package.
func (c checker) check(t *testing.T, sources map[string]any) (found []string) {
	err := c.inspect(sources, func(node ast.Node, info *types.Info) {
		if why := unrewritable(node, info); why != "" {
			found = append(found, fmt.Sprintf("%v: %s", c.files.Position(node.Pos()), why))
		}
	})
	if err != nil {
		t.Fatal(err)
	}
	return found
}

func TestAValidatorHasNothingThatTheRewritingWouldMiss(t *testing.T) {
	c := checkerAtRoot(t)
	folders, err := validatorFolders()
	if err != nil || len(folders) == 0 {
		t.Fatal(folders, err)
	}
	for _, folder := range folders {
		if !scheduled(folder) {
			continue
		}
		sources := c.sourcesOf(folder, nil)
		if len(sources) == 0 {
			t.Fatal(folder, "has no files")
		}
		for _, why := range c.check(t, sources) {
			t.Error(why)
		}
	}
}

func TestWhatTheRewritingWouldMissIsFound(t *testing.T) {
	c := checkerAtRoot(t)
	for _, source := range []string{
		`func f(c chan int) { for range c {} }`,
		`func f(n int) { go f(n) }`,
		`import clock "time"; var _ = clock.Now()`,
		`import "io"; var _, _ = io.Pipe()`,
	} {
		if found := c.check(t, map[string]any{"bad.go": "package bad; " + source}); len(found) != 1 {
			t.Errorf("%s: found %q", source, found)
		}
	}
}

func TestOnlyALoopOverAMapIsGivenAnOrder(t *testing.T) {
	const source = `package p; func f(m map[int][]int) { for _, list := range m { for range list {} } }`
	loops, err := checkerAtRoot(t).loopsOverMaps(map[string]any{"p.go": source})
	if err != nil {
		t.Fatal(err)
	}
	rewritten, err := rewrite([]byte(source), nil, loops["p.go"], true)
	if want := "for _, list := range sched.All(m) { for range list {} }"; err != nil || !strings.Contains(string(rewritten), want) {
		t.Errorf("got %s, %v", rewritten, err)
	}
}

package main

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path"
	"path/filepath"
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

// checker type-checks files against the compiled packages that a validator imports.
type checker struct {
	files    *token.FileSet
	importer types.Importer
}

func newChecker(t *testing.T) checker {
	t.Chdir("../../..")
	listed, err := exec.Command("go", "list", "-deps", "-export", "-f", "{{.ImportPath}} {{.Export}}", "./internal/validator").Output()
	if err != nil {
		t.Fatal(err)
	}
	compiled, files := map[string]string{}, token.NewFileSet()
	for line := range strings.Lines(string(listed)) {
		pkg, file, _ := strings.Cut(strings.TrimSpace(line), " ")
		compiled[pkg] = file
	}
	return checker{files, importer.ForCompiler(files, "gc", func(pkg string) (io.ReadCloser, error) { return os.Open(compiled[pkg]) })}
}

// check returns what is wrong with a package. A source of nil is read from its file.
func (c checker) check(t *testing.T, sources map[string]any) (found []string) {
	var files []*ast.File
	for name, source := range sources {
		file, err := parser.ParseFile(c.files, name, source, parser.SkipObjectResolution)
		if err != nil {
			t.Fatal(err)
		}
		files = append(files, file)
	}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := (&types.Config{Importer: c.importer}).Check("checked", c.files, files, info); err != nil {
		t.Fatal(err)
	}
	for _, file := range files {
		for node := range ast.Preorder(file) {
			if why := unrewritable(node, info); why != "" {
				found = append(found, fmt.Sprintf("%v: %s", c.files.Position(node.Pos()), why))
			}
		}
	}
	return found
}

func TestAValidatorHasNothingThatTheRewritingWouldMiss(t *testing.T) {
	c := newChecker(t)
	folders, err := validatorFolders()
	if err != nil || len(folders) == 0 {
		t.Fatal(folders, err)
	}
	for _, folder := range folders {
		if !scheduled(folder) {
			continue
		}
		names, err := exec.Command("go", "list", "-f", `{{join .GoFiles " "}}`, "./internal/"+folder).Output()
		if err != nil {
			t.Fatal(err)
		}
		sources := map[string]any{}
		for _, name := range strings.Fields(string(names)) {
			sources[filepath.Join("internal", folder, name)] = nil
		}
		for _, why := range c.check(t, sources) {
			t.Error(why)
		}
	}
}

func TestWhatTheRewritingWouldMissIsFound(t *testing.T) {
	c := newChecker(t)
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

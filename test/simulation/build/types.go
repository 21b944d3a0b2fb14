package main

import (
	"go/ast"
	"go/importer"
	"go/parser"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// checker type-checks files against the compiled packages that a validator imports.
type checker struct {
	files    *token.FileSet
	importer types.Importer
	// built has the names of the files that each package is built from.
	built map[string][]string
}

func newChecker() (checker, error) {
	list := exec.Command("go", "list", "-deps", "-export", "-f", "{{.ImportPath}}\t{{.Export}}\t{{join .GoFiles \"\\t\"}}", module+"internal/validator")
	list.Stderr = os.Stderr
	listed, err := list.Output()
	c, compiled := checker{files: token.NewFileSet(), built: map[string][]string{}}, map[string]string{}
	for line := range strings.Lines(string(listed)) {
		fields := strings.Split(strings.TrimSuffix(line, "\n"), "\t")
		compiled[fields[0]], c.built[fields[0]] = fields[1], fields[2:]
	}
	c.importer = importer.ForCompiler(c.files, "gc", func(pkg string) (io.ReadCloser, error) { return os.Open(compiled[pkg]) })
	return c, err
}

// sourcesOf returns the files of a folder under internal, by their paths. Each is nil, unless it is given.
func (c checker) sourcesOf(folder string, given map[string][]byte) map[string]any {
	sources := map[string]any{}
	for _, name := range c.built[module+"internal/"+folder] {
		path := filepath.Join("internal", folder, name)
		if sources[path] = nil; given[path] != nil {
			sources[path] = given[path]
		}
	}
	return sources
}

// inspect visits each node of a package. A source of nil is read from its file.
func (c checker) inspect(sources map[string]any, visit func(ast.Node, *types.Info)) error {
	var files []*ast.File
	for name, source := range sources {
		file, err := parser.ParseFile(c.files, name, source, parser.SkipObjectResolution)
		if err != nil {
			return err
		}
		files = append(files, file)
	}
	info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
	if _, err := (&types.Config{Importer: c.importer}).Check("checked", c.files, files, info); err != nil {
		return err
	}
	for _, file := range files {
		for node := range ast.Preorder(file) {
			visit(node, info)
		}
	}
	return nil
}

// loopsOverMaps returns the offset of each such loop, by its file. Syntax alone cannot tell it from any other.
func (c checker) loopsOverMaps(sources map[string]any) (map[string][]int, error) {
	loops := map[string][]int{}
	return loops, c.inspect(sources, func(node ast.Node, info *types.Info) {
		if loop, is := node.(*ast.RangeStmt); is {
			if _, is := info.TypeOf(loop.X).Underlying().(*types.Map); is {
				at := c.files.Position(loop.Pos())
				loops[at.Filename] = append(loops[at.Filename], at.Offset)
			}
		}
	})
}

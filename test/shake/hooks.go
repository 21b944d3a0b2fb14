package main

import (
	"encoding/json"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/meridian-network/belay/test/shake/rest"
)

const restPackage = "github.com/meridian-network/belay/test/shake/rest"

// writeOverlay writes a copy with hooks of each of the module's files, and returns the overlay that names them.
func writeOverlay(scratch, tags string) (path string, err error) {
	const files = `{{if ne .ImportPath "` + restPackage + `"}}{{$dir := .Dir}}` +
		`{{range .GoFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{range .TestGoFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}` +
		`{{range .XTestGoFiles}}{{$dir}}/{{.}}{{"\n"}}{{end}}{{end}}`
	names, err := linesOf("", "go", "list", "-tags", tags, "-f", files, "./...")
	if err != nil {
		return "", err
	}
	replace, sites := map[string]string{}, 0
	for i, name := range names {
		source, err := os.ReadFile(name)
		if err != nil {
			return "", err
		}
		if source, err = addHooks(name, source, &sites); err != nil {
			return "", err
		}
		replace[name] = filepath.Join(scratch, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[name], source, 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	if err != nil {
		return "", err
	}
	path = filepath.Join(scratch, "overlay.json")
	return path, os.WriteFile(path, overlay, 0o600)
}

// addHooks puts a call of [rest.Maybe] before each statement that can act, and counts those in sites. No line moves.
func addHooks(name string, source []byte, sites *int) ([]byte, error) {
	files := token.NewFileSet()
	file, err := parser.ParseFile(files, name, source, parser.SkipObjectResolution)
	if err != nil {
		return nil, err
	}
	insert := map[int]string{}
	for _, decl := range file.Decls {
		kind := kindOf(name, decl)
		for node := range ast.Preorder(decl) {
			for _, statement := range statementsOf(node) {
				if acts(statement) {
					*sites++
					at := files.Position(statement.Pos())
					insert[at.Offset] = fmt.Sprintf("_rest.Maybe(%d, %d, %q); ", *sites%rest.Sites, kind, fmt.Sprint(name, ":", at.Line))
				}
			}
		}
	}
	if len(insert) > 0 {
		insert[files.Position(file.Name.End()).Offset] = fmt.Sprintf("; import _rest %q", restPackage)
	}
	var hooked []byte
	copied := 0
	for _, offset := range slices.Sorted(maps.Keys(insert)) {
		hooked = append(append(hooked, source[copied:offset]...), insert[offset]...)
		copied = offset
	}
	return append(hooked, source[copied:]...), nil
}

func kindOf(name string, decl ast.Decl) rest.Kind {
	if !strings.HasSuffix(name, "_test.go") {
		return rest.InProduct
	}
	if function, is := decl.(*ast.FuncDecl); is && strings.HasPrefix(function.Name.Name, "Test") {
		return rest.InTest
	}
	return rest.InHarness
}

func statementsOf(node ast.Node) []ast.Stmt {
	switch node := node.(type) {
	case *ast.BlockStmt:
		return node.List
	case *ast.CaseClause:
		return node.Body
	case *ast.CommClause:
		return node.Body
	}
	return nil
}

func acts(statement ast.Stmt) bool {
	switch statement.(type) {
	case *ast.ExprStmt, *ast.AssignStmt, *ast.SendStmt, *ast.GoStmt, *ast.IfStmt, *ast.ForStmt, *ast.RangeStmt,
		*ast.SwitchStmt, *ast.SelectStmt:
		return true
	}
	return false
}

package lint

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
)

// A mark says that a test is expected to show a bug. A mark in a known.Table is of one subtest.
type mark struct{ bug, test, subtest string }

// isNamed reports whether a row's name for a test, such as TestScenes or TestScenes/conflict, means this mark.
func (m mark) isNamed(name string) bool {
	test, subtest, _ := strings.Cut(name, "/")
	return test == m.test && (subtest == "" || m.subtest == "" || subtest == m.subtest)
}

// A knownIssue is a row of the README's table.
type knownIssue struct {
	bug   string
	tests []string
}

func (row knownIssue) names(m mark) bool {
	return row.bug == m.bug && slices.ContainsFunc(row.tests, m.isNamed)
}

func knownIssues(t *testing.T, root fs.FS) (rows []knownIssue) {
	page, err := fs.ReadFile(root, "README.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "\n## Known issues\n")
	section, _, _ = strings.Cut(section, "\n## ")
	_, table, found := strings.Cut(section, "|---|---|---|\n")
	if !found {
		t.Fatal(`README.md has no table of "Known issues"`)
	}
	for line := range strings.Lines(table) {
		if cells := strings.Split(strings.Trim(line, "| \n"), "|"); strings.HasPrefix(line, "|") {
			tests := regexp.MustCompile("\\bTest[A-Z][^`\\s,]*").FindAllString(cells[len(cells)-1], -1)
			rows = append(rows, knownIssue{strings.TrimSpace(cells[0]), tests})
		}
	}
	return rows
}

// marksIn finds the marks of every test, whatever its build tags. It complains of any that it cannot read.
func marksIn(t *testing.T, root fs.FS) (marks []mark, complaints []string) {
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && entry.IsDir() && slices.Contains(notSource, entry.Name()) {
			return fs.SkipDir
		}
		if err != nil || !strings.HasSuffix(name, ".go") {
			return err
		}
		text, err := fs.ReadFile(root, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, text, parser.SkipObjectResolution)
		for _, declaration := range file.Decls {
			for _, m := range marksOf(declaration) {
				if m.bug == "" || !strings.HasPrefix(m.test, "Test") {
					complaints = append(complaints, name+": a mark must be inside its test, with the bug's name written out. For subtests there is known.Table")
				} else {
					marks = append(marks, m)
				}
			}
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return marks, complaints
}

func marksOf(declaration ast.Decl) (marks []mark) {
	test := ""
	if function, ok := declaration.(*ast.FuncDecl); ok {
		test = function.Name.Name
	}
	for node := range ast.Preorder(declaration) {
		if call, ok := node.(*ast.CallExpr); ok && isKnown(call.Fun, "Bug", "BugAlone") {
			marks = append(marks, mark{bug: literal(call.Args[1]), test: test})
		}
		if table, ok := node.(*ast.CompositeLit); ok && isKnown(table.Type, "Table") {
			for _, entry := range table.Elts {
				entry := entry.(*ast.KeyValueExpr)
				marks = append(marks, mark{bugOf(entry.Value), test, literal(entry.Key)})
			}
		}
	}
	return marks
}

func isKnown(e ast.Expr, names ...string) bool {
	selector, ok := e.(*ast.SelectorExpr)
	return ok && fmt.Sprint(selector.X) == "known" && slices.Contains(names, selector.Sel.Name)
}

func bugOf(entry ast.Expr) string {
	for node := range ast.Preorder(entry) {
		if field, ok := node.(*ast.KeyValueExpr); ok && fmt.Sprint(field.Key) == "Bug" {
			return literal(field.Value)
		}
	}
	return ""
}

func literal(e ast.Expr) (text string) {
	if quoted, ok := e.(*ast.BasicLit); ok {
		text, _ = strconv.Unquote(quoted.Value)
	}
	return text
}

func knownIssuesAgainstMarks(t *testing.T, root fs.FS) []string {
	marks, complaints := marksIn(t, root)
	rows, tests := knownIssues(t, root), testsIn(t, root)
	for _, row := range rows {
		if !slices.ContainsFunc(marks, row.names) {
			complaints = append(complaints, "the known issue "+row.bug+" names no test that is marked with it")
		}
		for _, name := range row.tests {
			if test, _, _ := strings.Cut(name, "/"); !slices.Contains(tests, test) {
				complaints = append(complaints, "the known issue "+row.bug+" names "+name+", and there is no such test")
			}
		}
	}
	for _, m := range marks {
		if !slices.ContainsFunc(rows, func(row knownIssue) bool { return row.names(m) }) {
			complaints = append(complaints, strings.TrimSuffix(m.test+"/"+m.subtest, "/")+" is marked with "+m.bug+", and no known issue of that name lists it")
		}
	}
	return complaints
}

func TestTheKnownIssuesAreTheBugsThatTestsAreMarkedWith(t *testing.T) {
	for _, complaint := range knownIssuesAgainstMarks(t, os.DirFS("../..")) {
		t.Error(complaint)
	}
}

// simulatedBugsAgainstKnownIssues complains of each bug to which the simulation may put a run down, and that is not listed.
func simulatedBugsAgainstKnownIssues(t *testing.T, root fs.FS) (complaints []string) {
	files, _ := fs.Glob(root, "test/simulation/*.go") // The pattern is sound.
	rows := knownIssues(t, root)
	for _, name := range files {
		text, err := fs.ReadFile(root, name)
		if err != nil {
			t.Fatal(err)
		}
		for _, bug := range regexp.MustCompile(`listedBug(?: = |\()"([^"]+)"`).FindAllSubmatch(text, -1) {
			if !slices.ContainsFunc(rows, func(row knownIssue) bool { return row.bug == string(bug[1]) }) {
				complaints = append(complaints, fmt.Sprintf("%s puts runs down to %s, which is no known issue. If it is cured, delete the test of its cause", name, bug[1]))
			}
		}
	}
	return complaints
}

func TestTheSimulationPutsRunsDownOnlyToKnownIssues(t *testing.T) {
	for _, complaint := range simulatedBugsAgainstKnownIssues(t, os.DirFS("../..")) {
		t.Error(complaint)
	}
	got := simulatedBugsAgainstKnownIssues(t, fstest.MapFS{
		"test/simulation/listed.go": {Data: []byte("const (\n\tone listedBug = \"A1\"\n\tother listedBug = \"A2\"\n)")},
		"README.md":                 {Data: []byte("\n## Known issues\n| Bug | What | Test |\n|---|---|---|\n| A1 | text | `TestA` |\n")},
	})
	if len(got) != 1 || !strings.Contains(got[0], "A2") {
		t.Errorf("with A2 unlisted, the complaints are %q", got)
	}
}

func TestKnownIssuesAndMarksCanDisagree(t *testing.T) {
	const (
		marked = `func TestA(t *testing.T) { known.Bug(t, "A1", "x") }`
		alone  = `func TestA(t *testing.T) { known.BugAlone(t, "A1", "x") }`
		table  = `func TestA(t *testing.T) { _ = known.Table{"one": {Bug: "A1", Failure: "x"}, "two": {Failure: "x", Bug: "A1"}} }`
	)
	for _, c := range []struct{ code, rows, want string }{
		{marked, "| A1 | text | `TestA` |", ""},
		{marked, "| A1 | text | `TestA/any` |", ""},
		{table, "| A1 | text | `TestA/one`, `TestA/two` |", ""},
		{marked, "", "TestA is marked with A1"},
		{alone, "", "TestA is marked with A1"},
		{table, "| A1 | text | `TestA/one` |", "TestA/two is marked with A1"},
		{marked + "\n" + strings.Replace(marked, "TestA", "TestB", 1), "| A1 | text | `TestA` |", "TestB is marked with A1"},
		{marked, "| A1 | text | `TestA` |\n| A2 | text | `TestA` |", "A2 names no test that is marked"},
		{`func TestA(t *testing.T) {}`, "| A1 | text | `TestA` |", "A1 names no test that is marked"},
		{marked, "| A1 | text | `TestA`, `TestGone` |", "no such test"},
		{`func TestA(t *testing.T) { known.Bug(t, name, "x") }`, "", "written out"},
		{`var open = known.Table{"one": {Bug: "A1"}}`, "", "inside its test"},
	} {
		got := knownIssuesAgainstMarks(t, fstest.MapFS{
			"a/a_test.go": {Data: []byte("package a\n" + c.code)},
			"README.md":   {Data: []byte("\n## Known issues\n| Bug | What | Test |\n|---|---|---|\n" + c.rows + "\n\n## More\n| B1 | text | `TestB` |\n")},
		})
		if len(got) != min(1, len(c.want)) || !strings.Contains(strings.Join(got, ""), c.want) {
			t.Errorf("%s with the rows %q: want the complaint %q, got %q", c.code, c.rows, c.want, got)
		}
	}
}

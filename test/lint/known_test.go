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

// isNamed reports whether an issue's name for a test, such as TestScenes or TestScenes/conflict, means this mark.
func (m mark) isNamed(name string) bool {
	test, subtest, _ := strings.Cut(name, "/")
	return test == m.test && (subtest == "" || m.subtest == "" || subtest == m.subtest)
}

const knownIssuesPage = "docs/guarantees/known-issues.md"

// A knownIssue is an entry of that page, under a heading such as "### C1: a notice is late".
type knownIssue struct {
	bug   string
	tests []string
	// complete is set if it gives a symptom and a remedy.
	complete bool
}

func (issue knownIssue) names(m mark) bool {
	return issue.bug == m.bug && slices.ContainsFunc(issue.tests, m.isNamed)
}

func knownIssues(t *testing.T, root fs.FS) (issues []knownIssue) {
	page, err := fs.ReadFile(root, knownIssuesPage)
	if err != nil {
		t.Fatal(err)
	}
	for _, entry := range strings.Split(string(page), "\n### ")[1:] {
		entry, _, _ = strings.Cut(entry, "\n## ")
		bug, _, _ := strings.Cut(entry, ":")
		text, tests, _ := strings.Cut(entry, "**Tests:**")
		issues = append(issues, knownIssue{
			bug:      bug,
			tests:    regexp.MustCompile("\\bTest[A-Z][^`\\s,]*").FindAllString(tests, -1),
			complete: strings.Contains(text, "**Symptom:**") && strings.Contains(text, "**Remedy:**"),
		})
	}
	return issues
}

// entryFor writes an issue as the page does.
func entryFor(bug, tests string) string {
	return "\n### " + bug + ": title\n\n- **Symptom:** text\n- **Remedy:** text\n- **Tests:** " + tests + "\n"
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
	issues, tests := knownIssues(t, root), testsIn(t, root)
	for _, issue := range issues {
		if !issue.complete {
			complaints = append(complaints, "the known issue "+issue.bug+" lacks a symptom or a remedy")
		}
		if !slices.ContainsFunc(marks, issue.names) {
			complaints = append(complaints, "the known issue "+issue.bug+" names no test that is marked with it")
		}
		for _, name := range issue.tests {
			if test, _, _ := strings.Cut(name, "/"); !slices.Contains(tests, test) {
				complaints = append(complaints, "the known issue "+issue.bug+" names "+name+", and there is no such test")
			}
		}
	}
	for _, m := range marks {
		if !slices.ContainsFunc(issues, func(issue knownIssue) bool { return issue.names(m) }) {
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
	issues := knownIssues(t, root)
	for _, name := range files {
		text, err := fs.ReadFile(root, name)
		if err != nil {
			t.Fatal(err)
		}
		for _, bug := range regexp.MustCompile(`listedBug(?: = |\()"([^"]+)"`).FindAllSubmatch(text, -1) {
			if !slices.ContainsFunc(issues, func(issue knownIssue) bool { return issue.bug == string(bug[1]) }) {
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
		knownIssuesPage:             {Data: []byte(entryFor("A1", "`TestA`"))},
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
	for _, c := range []struct{ code, entries, want string }{
		{marked, entryFor("A1", "`TestA`"), ""},
		{marked, entryFor("A1", "`TestA/any`"), ""},
		{table, entryFor("A1", "`TestA/one`, `TestA/two`"), ""},
		{marked, "\n### A1: title\n- **Symptom:** text\n- **Tests:** `TestA`", "lacks a symptom or a remedy"},
		{marked, "", "TestA is marked with A1"},
		{alone, "", "TestA is marked with A1"},
		{table, entryFor("A1", "`TestA/one`"), "TestA/two is marked with A1"},
		{marked + "\n" + strings.Replace(marked, "TestA", "TestB", 1), entryFor("A1", "`TestA`"), "TestB is marked with A1"},
		{marked, entryFor("A1", "`TestA`") + entryFor("A2", "`TestA`"), "A2 names no test that is marked"},
		{`func TestA(t *testing.T) {}`, entryFor("A1", "`TestA`"), "A1 names no test that is marked"},
		{marked, entryFor("A1", "`TestA`, `TestGone`"), "no such test"},
		{`func TestA(t *testing.T) { known.Bug(t, name, "x") }`, "", "written out"},
		{`var open = known.Table{"one": {Bug: "A1"}}`, "", "inside its test"},
	} {
		got := knownIssuesAgainstMarks(t, fstest.MapFS{
			"a/a_test.go":   {Data: []byte("package a\n" + c.code)},
			knownIssuesPage: {Data: []byte(c.entries + "\n## More\n`TestB`\n")},
		})
		if len(got) != min(1, len(c.want)) || !strings.Contains(strings.Join(got, ""), c.want) {
			t.Errorf("%s with the entries %q: want the complaint %q, got %q", c.code, c.entries, c.want, got)
		}
	}
}

package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"maps"
	"regexp"
	"slices"
	"strings"
)

const (
	module      = "github.com/meridian-network/belay/"
	schedImport = `; import "` + module + `test/simulation/sched"`
)

// twins lists the names that package sched has twins of.
var twins = map[string][]string{
	"time":     {"Now", "Since", "Until", "Sleep", "After", "AfterFunc", "Tick", "NewTimer", "NewTicker", "Timer", "Ticker"},
	"context":  {"WithCancel", "WithCancelCause", "WithTimeout", "WithDeadline", "WithTimeoutCause", "WithDeadlineCause", "Cause", "AfterFunc"},
	"sync":     {"WaitGroup", "Cond", "Mutex", "RWMutex"},
	"maps":     {"All", "Keys", "Values"},
	"errgroup": {"Group", "WithContext"},
	"rand":     {"N", "IntN", "Int64N", "Uint64N", "Uint32", "Uint64", "Float64", "Perm", "Shuffle", "Text", "Read"},
}

// twinNames has the twins that go by another name. One that sched still lacks fails the build.
var twinNames = map[string]string{"time.Ticker": "Timer", "context.AfterFunc": "AfterContext", "sync.RWMutex": "Mutex", "errgroup.WithContext": "GroupWithContext"}

// limiterCalls gives the simulated time to those methods of a rate.Limiter that would read the real clock.
var limiterCalls = map[string]string{"Allow": ".AllowN(sched.Now(), 1)", "Tokens": ".TokensAt(sched.Now())"}

// stillUsed has a use of each of those packages, for a file that is left with none.
var stillUsed = map[string]string{
	"time": "time.Second", "context": "context.TODO", "sync": "sync.OnceFunc", "rand": "rand.Int", "errgroup": "errgroup.WithContext",
	"maps": "maps.Clone[map[int]int]", "os": "os.Args",
}

// rewriter changes one file's text. Lines keep their numbers, so a stack trace points into the real source.
type rewriter struct {
	source []byte
	// replaced has the declarations that a stand-in replaces.
	replaced map[string]bool
	// loopsOverMaps has their offsets.
	loopsOverMaps []int
	// scheduled is unset if nothing else is to change.
	scheduled bool
	uses      map[string]bool
	err       error
}

func parse(source []byte) (*ast.File, error) {
	return parser.ParseFile(token.NewFileSet(), "", source, parser.SkipObjectResolution)
}

func rewrite(source []byte, replaced map[string]bool, loopsOverMaps []int, scheduled bool) ([]byte, error) {
	file, err := parse(source)
	if err != nil {
		return nil, err
	}
	r := &rewriter{source: source, replaced: replaced, loopsOverMaps: loopsOverMaps, scheduled: scheduled, uses: map[string]bool{"sched.Go": true}}
	text := r.between(file.FileStart, file.Name.End()) + schedImport + splice(r, file.Name.End(), file.FileEnd, file.Decls...)
	for _, use := range slices.Sorted(maps.Keys(r.uses)) {
		text += "\nvar _ = " + use
	}
	return []byte(text), r.err
}

// declaredIn returns the names of a file's functions, methods, types, constants and variables.
func declaredIn(source []byte) (map[string]bool, error) {
	file, err := parse(source)
	if err != nil {
		return nil, err
	}
	names := map[string]bool{}
	for _, decl := range file.Decls {
		if f, ok := decl.(*ast.FuncDecl); ok {
			names[nameOf(f)] = true
		} else if d := decl.(*ast.GenDecl); d.Tok == token.CONST || d.Tok == token.VAR {
			for _, spec := range d.Specs {
				names[spec.(*ast.ValueSpec).Names[0].Name] = true
			}
		} else if d.Tok == token.TYPE {
			names[d.Specs[0].(*ast.TypeSpec).Name.Name] = true
		}
	}
	return names, nil
}

func nameOf(f *ast.FuncDecl) string {
	if f.Recv == nil {
		return f.Name.Name
	}
	receiver := f.Recv.List[0].Type
	if pointer, ok := receiver.(*ast.StarExpr); ok {
		receiver = pointer.X
	}
	return fmt.Sprint(receiver, ".", f.Name.Name)
}

func (r *rewriter) between(from, to token.Pos) string { return string(r.source[from-1 : to-1]) }

func (r *rewriter) text(n ast.Node) string { return splice(r, n.Pos(), n.End(), n) }

// splice returns a stretch of the source, with the nodes in it rewritten.
func splice[N ast.Node](r *rewriter, from, to token.Pos, nodes ...N) string {
	var text strings.Builder
	for _, node := range nodes {
		ast.Inspect(node, func(n ast.Node) bool {
			twin := r.twin(n)
			if twin != "" {
				text.WriteString(r.between(from, n.Pos()) + twin)
				from = n.End()
			}
			return twin == ""
		})
	}
	return text.String() + r.between(from, to)
}

// twin returns the text that replaces a node, or none.
func (r *rewriter) twin(n ast.Node) string {
	switch n := n.(type) {
	case *ast.FuncDecl:
		if r.replaced[nameOf(n)] {
			return r.between(n.Pos(), n.Name.Pos()) + "original" + splice[ast.Node](r, n.Name.Pos(), n.End(), signatureAndBody(n)...)
		}
	case *ast.GenDecl:
		if n.Tok == token.CONST {
			return identifier.ReplaceAllStringFunc(splice(r, n.Pos(), n.End(), n.Specs...), r.original)
		}
	case *ast.ValueSpec:
		if r.replaced[n.Names[0].Name] {
			return "original" + r.between(n.Names[0].Pos(), n.End())
		}
	}
	if r.scheduled {
		return r.scheduledTwin(n)
	}
	return ""
}

var identifier = regexp.MustCompile(`\.?\w+`)

// original gives a name as a constant must use it: one that a variable has replaced would be no constant.
func (r *rewriter) original(name string) string {
	if r.replaced[name] && !token.IsExported(name) {
		return "original" + name
	}
	return name
}

func signatureAndBody(f *ast.FuncDecl) []ast.Node {
	if f.Type.Results == nil {
		return []ast.Node{f.Type.Params, f.Body}
	}
	return []ast.Node{f.Type.Params, f.Type.Results, f.Body}
}

func (r *rewriter) scheduledTwin(n ast.Node) string {
	switch n := n.(type) {
	case *ast.SelectorExpr:
		if pkg, ok := n.X.(*ast.Ident); ok && r.replaced[pkg.Name+"_"+n.Sel.Name] {
			r.uses[stillUsed[pkg.Name]] = true
			return pkg.Name + "_" + n.Sel.Name
		}
		if pkg, ok := n.X.(*ast.Ident); ok && slices.Contains(twins[pkg.Name], n.Sel.Name) {
			r.uses[stillUsed[pkg.Name]] = true
			if name, renamed := twinNames[pkg.Name+"."+n.Sel.Name]; renamed {
				return "sched." + name
			}
			return "sched." + n.Sel.Name
		}
	case *ast.CallExpr:
		if f, ok := n.Fun.(*ast.Ident); ok && f.Name == "close" {
			return "sched.Close(" + r.text(n.Args[0]) + ")"
		}
		if method, ok := n.Fun.(*ast.SelectorExpr); ok && len(n.Args) == 0 && limiterCalls[method.Sel.Name] != "" {
			return r.text(method.X) + limiterCalls[method.Sel.Name]
		}
	case *ast.GoStmt:
		if len(n.Call.Args) > 0 {
			r.err = errors.New("the arguments of a go statement would be evaluated too late; use a closure")
		}
		return "sched.Go(func() { " + r.text(n.Call) + " })"
	case *ast.SendStmt:
		return "sched.Send(" + r.text(n.Chan) + ", " + r.text(n.Value) + ")"
	case *ast.AssignStmt:
		if from := received(n.Rhs[0]); from != nil && len(n.Lhs) > len(n.Rhs) {
			return r.between(n.Pos(), n.Rhs[0].Pos()) + "sched.ReceiveOpen(" + r.text(from) + ")"
		}
	case *ast.UnaryExpr:
		if from := received(n); from != nil {
			return "sched.Receive(" + r.text(from) + ")"
		}
	case *ast.RangeStmt:
		if slices.Contains(r.loopsOverMaps, int(n.Pos())-1) {
			return r.between(n.Pos(), n.X.Pos()) + "sched.All(" + r.text(n.X) + ") " + r.text(n.Body)
		}
	case *ast.SelectStmt:
		return r.selectAsSwitch(n)
	}
	return ""
}

// received returns the channel, if an expression receives from one.
func received(e ast.Expr) ast.Expr {
	if u, ok := e.(*ast.UnaryExpr); ok && u.Op == token.ARROW {
		return u.X
	}
	return nil
}

// selectAsSwitch turns the first of these into the second:
//
//	select {          switch case0, case1 := sched.From(a), sched.To(b, y); sched.Select(false, case0, case1) {
//	case x := <-a:    case 0: x := case0.Value;
//	case b <- y:      default:
func (r *rewriter) selectAsSwitch(s *ast.SelectStmt) string {
	var names, cases []string
	body, from, hasDefault := "", s.Body.Lbrace+1, false
	for _, stmt := range s.Body.List {
		hasDefault = hasDefault || stmt.(*ast.CommClause).Comm == nil
	}
	for k, stmt := range s.Body.List {
		clause, label, assign := stmt.(*ast.CommClause), "default:", ""
		if clause.Comm != nil {
			// With a default, the switch ends a function wherever the select did.
			if hasDefault || k < len(s.Body.List)-1 {
				label = fmt.Sprintf("case %d:", len(cases))
			}
			name := fmt.Sprint("case", len(cases))
			var operation string
			operation, assign = r.selectCase(clause.Comm, name)
			names, cases = append(names, name), append(cases, operation)
		}
		body += r.between(from, clause.Pos()) + label + assign + splice(r, clause.Colon+1, clause.End(), clause.Body...)
		from = clause.End()
	}
	list := strings.Join(names, ", ")
	return fmt.Sprintf("switch %s := %s; sched.Select(%t, %s) {%s", list, strings.Join(cases, ", "), hasDefault, list, body+r.between(from, s.End()))
}

func (r *rewriter) selectCase(comm ast.Stmt, name string) (operation, assign string) {
	switch comm := comm.(type) {
	case *ast.SendStmt:
		return "sched.To(" + r.text(comm.Chan) + ", " + r.text(comm.Value) + ")", ""
	case *ast.AssignStmt:
		results := []string{name + ".Value", name + ".Open"}[:len(comm.Lhs)]
		return "sched.From(" + r.text(received(comm.Rhs[0])) + ")", r.between(comm.Pos(), comm.Rhs[0].Pos()) + strings.Join(results, ", ") + ";"
	}
	return "sched.From(" + r.text(received(comm.(*ast.ExprStmt).X)) + ")", ""
}

package config

import (
	"flag"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
	"testing"
)

// -update brings the reference into line with the comments. It is off by default, so that a stale reference fails the
// test. Give it after changing a setting. See journal/switches.md and CONTRIBUTING.md.
var update = flag.Bool("update", false, "rewrite docs/running/configuration.md")

const referencePath = "../../docs/running/configuration.md"

const referenceOpening = `# Configuration

<!-- Made from internal/config by: go test ./internal/config -run Reference -update -->

Each validator has one YAML file, which ~belay init~ writes and ~belay doctor~ tests. [Operations](operations.md) says how to use it.
An agent has [a file of its own](../using/agent.md#configuration).
An unknown key is an error. A relative path is relative to the file, and a leading tilde is your home. A duration is written as ~500ms~, ~2s~ or ~7d~.

Any text may hold ~${NAME}~, for a variable of the environment, or ~${file:PATH}~, for a file's contents. Inside brackets or braces, put that text in quotes.
[Deployment](deployment.md#secrets) has examples.

A running validator picks up changes to [most of a chain's keys](#networkchains), to ~voters~, to ~admins~ and their secrets, and renewed certificates. For anything else, restart it.
`

func TestReferenceIsUpToDate(t *testing.T) {
	var defaults Config
	defaults.fillDefaults()
	r := reference{t: t, comments: readComments(t), headings: map[reflect.Type]string{}}
	want := strings.ReplaceAll(referenceOpening, "~", "`") + r.section("", reflect.ValueOf(defaults))
	if *update {
		if err := os.WriteFile(referencePath, []byte(want), 0o644); err != nil {
			t.Fatal(err)
		}
	}
	if got, err := os.ReadFile(referencePath); err != nil || string(got) != want {
		t.Errorf("docs/running/configuration.md is stale (%v). Run: go test ./internal/config -run Reference -update", err)
	}
}

// readComments returns the comment of each struct in this package by "Type", and of each field by "Type.Field".
// A field with no comment shares the one above it, if that names it.
func readComments(t *testing.T) map[string]string {
	comments := map[string]string{}
	paths, _ := filepath.Glob("*.go")
	for _, path := range paths {
		file, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.ParseComments)
		if err != nil {
			t.Fatal(err)
		}
		var owner, above string
		for node := range ast.Preorder(file) {
			if decl, ok := node.(*ast.GenDecl); ok && decl.Tok == token.TYPE {
				owner = decl.Specs[0].(*ast.TypeSpec).Name.Name
				comments[owner] = decl.Doc.Text()
			}
			if field, ok := node.(*ast.Field); ok && field.Tag != nil && len(field.Names) == 1 {
				if field.Doc != nil || !strings.Contains(above, field.Names[0].Name) {
					above = field.Doc.Text()
				}
				comments[owner+"."+field.Names[0].Name] = above
			}
		}
	}
	return comments
}

type reference struct {
	t        *testing.T
	comments map[string]string
	// headings has the path under which each struct has been described.
	headings map[reflect.Type]string
}

// section describes a struct that holds its defaults, and then the structs inside it.
func (r reference) section(path string, defaults reflect.Value) string {
	owner := defaults.Type()
	r.headings[owner] = path
	text, inner, above := "\n## The top level\n", "", ""
	if path != "" {
		text = fmt.Sprintf("\n## `%s`\n\n%s\n", path, inKeys(r.comments[owner.Name()], owner))
	}
	text += "\n| Key | Type | Default | Meaning |\n|---|---|---|---|\n"
	for field, value := range defaults.Fields() {
		if keyOf(field) == "-" {
			continue
		}
		key, meaning := "`"+keyOf(field)+"`", inKeys(r.comments[owner.Name()+"."+field.Name], owner)
		kind, fallback := kindOf(field.Type), ""
		if field.Anonymous {
			text += "| … | | | It has the keys of [a chain](#networkchains), except for `sequencer` and `agent`. |\n"
			continue
		}
		if nested, ok := structIn(value); ok {
			if _, described := r.headings[nested.Type()]; !described {
				section := r.section(strings.TrimPrefix(path+"."+keyOf(field), "."), nested)
				if kind == "list" {
					section = strings.Replace(section, "This section", "Each entry", 1)
				}
				inner += section
			}
			key = fmt.Sprintf("[%s](#%s)", key, strings.ReplaceAll(r.headings[nested.Type()], ".", ""))
		} else if meaning == "" {
			r.t.Errorf("%s.%s needs a comment, for the reference", owner.Name(), field.Name)
		} else if !value.IsZero() {
			fallback = fmt.Sprintf("`%v`", value)
		} else if stated := statedDefault.FindStringSubmatch(meaning); stated != nil {
			meaning, fallback = strings.TrimSuffix(meaning, stated[0]), stated[1]
		}
		if meaning != "" && meaning == above {
			meaning = "See the row above."
		} else {
			above = meaning
		}
		text += fmt.Sprintf("| %s | %s | %s | %s |\n", key, kind, fallback, meaning)
	}
	return text + inner
}

// statedDefault finds a default that another package applies, and that a comment ends with.
var statedDefault = regexp.MustCompile(` The default is ([^.]+)\.$`)

// structIn returns the struct of this package that a field holds, points to or lists.
func structIn(value reflect.Value) (reflect.Value, bool) {
	if kind := value.Kind(); kind == reflect.Pointer || kind == reflect.Slice {
		value = reflect.Zero(value.Type().Elem())
	}
	return value, value.Kind() == reflect.Struct && value.Type().PkgPath() == reflect.TypeFor[Config]().PkgPath()
}

func kindOf(t reflect.Type) string {
	named := map[string]string{"Duration": "duration", "Hash": "hash", "Address": "address", "string": "text", "Secret": "text", "AdminRole": "text", "bool": "true or false"}
	switch _, nested := structIn(reflect.Zero(t)); {
	case t.Kind() == reflect.Slice:
		return "list"
	case nested:
		return "section"
	case named[t.Name()] != "":
		return named[t.Name()]
	}
	return "number"
}

// inKeys puts a comment on one line, with the file's keys in place of a struct's Go names.
func inKeys(comment string, owner reflect.Type) string {
	comment = strings.Join(strings.Fields(comment), " ")
	if rest, ok := strings.CutPrefix(comment, owner.Name()+" "); ok {
		comment = "This section " + rest
	}
	for field := range owner.Fields() {
		name := `\b` + field.Name + `\b`
		if field.Name == strings.ToUpper(field.Name) {
			name = "^" + name // Elsewhere, TLS and URL are ordinary words.
		}
		if !field.Anonymous {
			comment = regexp.MustCompile(name).ReplaceAllString(comment, "`"+keyOf(field)+"`")
		}
	}
	return comment
}

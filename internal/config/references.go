package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"strings"
)

// A text in a file may hold ${NAME}, for a variable of the environment, or ${file:PATH}, for a file's contents.
// So a provider's key need not be in the file, and one file can serve several validators.
var referencePattern = regexp.MustCompile(`\$\{[^}]*\}`)

// References remembers how each text that was expanded had been written, so that no secret is written back or shown.
type References map[string]string

// Expand replaces the references in every text that a pointer leads to. A relative path is relative to dir.
func (r References) Expand(pointer any, dir string) error {
	var p problems
	eachText(reflect.ValueOf(pointer), "", func(key string, text reflect.Value) {
		written := text.String()
		expanded, err := expand(written, dir)
		if err != nil && key != "" {
			err = fmt.Errorf("%s: %w", key, err)
		}
		if p = append(p, err); err == nil && expanded != written {
			r[expanded] = written
			text.SetString(expanded)
		}
	})
	return errors.Join(p...)
}

// Contract undoes [References.Expand].
func (r References) Contract(pointer any) {
	eachText(reflect.ValueOf(pointer), "", func(_ string, text reflect.Value) {
		if written, expanded := r[text.String()]; expanded {
			text.SetString(written)
		}
	})
}

// Conceal makes texts fit to be shown. Each gets its reference back, and any other URL is cut short after its host.
func (r References) Conceal(pointer any) {
	r.Contract(pointer)
	eachText(reflect.ValueOf(pointer), "", func(_ string, text reflect.Value) {
		if !referencePattern.MatchString(text.String()) {
			text.SetString(HideURLs(text.String()))
		}
	})
}

// Referents returns what a file's references stand for now. If that changes, the file is as good as edited.
func Referents(text []byte, dir string) string {
	all, _ := expand(strings.Join(referencePattern.FindAllString(string(PlainText(text)), -1), "\n"), dir)
	return all
}

func expand(text, dir string) (string, error) {
	var errs []error
	text = referencePattern.ReplaceAllStringFunc(text, func(reference string) string {
		value, err := lookUp(reference[len("${"):len(reference)-len("}")], dir)
		errs = append(errs, err)
		return value
	})
	return text, errors.Join(errs...)
}

func lookUp(name, dir string) (string, error) {
	path, isFile := strings.CutPrefix(name, "file:")
	if !isFile {
		return nonEmpty(os.Getenv(name), "the environment has no value for "+name)
	}
	if err := makeAbsolute(dir, &path); err != nil {
		return "", err
	}
	contents, err := os.ReadFile(path)
	if err != nil {
		return "", err
	}
	return nonEmpty(string(PlainText(contents)), path+" is empty")
}

func nonEmpty(value, complaint string) (string, error) {
	if value = strings.TrimSpace(value); value == "" {
		return "", errors.New(complaint)
	}
	return value, nil
}

// eachText visits the strings in a value, each with its key in the file.
func eachText(value reflect.Value, key string, visit func(key string, text reflect.Value)) {
	switch value.Kind() {
	case reflect.String:
		visit(key, value)
	case reflect.Pointer, reflect.Interface:
		eachText(value.Elem(), key, visit)
	case reflect.Slice:
		for i := range value.Len() {
			eachText(value.Index(i), key, visit)
		}
	case reflect.Struct:
		for field, inner := range value.Fields() {
			if field.IsExported() && keyOf(field) != "-" {
				eachText(inner, strings.Trim(key+"."+keyOf(field), "."), visit)
			}
		}
	default:
	}
}

// makeAbsolute puts relative paths under dir, and those that begin with ~ under the user's home. Empty ones stay so.
func makeAbsolute(dir string, paths ...*string) error {
	for _, path := range paths {
		switch first, rest, _ := strings.Cut(*path, "/"); {
		case first == "":
		case first == "~":
			home, err := os.UserHomeDir()
			if err != nil {
				return fmt.Errorf("%s: %w", *path, err)
			}
			*path = filepath.Join(home, rest)
		case first[0] == '~' || first[0] == '$':
			return fmt.Errorf("%s: write ~/ for your own home, ${NAME} for a variable, or ./%s for a folder of that name",
				*path, first)
		default:
			*path = filepath.Join(dir, *path)
		}
	}
	return nil
}

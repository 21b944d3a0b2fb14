package main

import "testing"

func TestHooksComeBeforeStatementsAndMoveNoLine(t *testing.T) {
	const source = `package a
func TestA() {
	if x := f(); x {
		return
	}
}
func g() {
again:
	select {
	case <-c:
		go f()
	}
}
`
	const want = `package a; import _rest "` + restPackage + `"
func TestA() {
	_rest.Maybe(1, 0, "a_test.go:3"); if x := f(); x {
		return
	}
}
func g() {
again:
	select {
	case <-c:
		_rest.Maybe(2, 1, "a_test.go:11"); go f()
	}
}
`
	hooked, err := addHooks("a_test.go", []byte(source), new(int))
	if err != nil || string(hooked) != want {
		t.Errorf("got %v, and:\n%s", err, hooked)
	}
}

func TestAFileWithNoStatementGetsNoImport(t *testing.T) {
	const source = "package a\n\nconst b = 1\n"
	hooked, err := addHooks("a.go", []byte(source), new(int))
	if err != nil || string(hooked) != source {
		t.Errorf("got %v, and:\n%s", err, hooked)
	}
}

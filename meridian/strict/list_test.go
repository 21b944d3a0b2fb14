package main

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func TestTheListOfPromisesIsFrozen(t *testing.T) {
	path := filepath.Join("../..", listFile)
	must(readPromises(path))
	preface, list, _ := strings.Cut(string(must(os.ReadFile(path))), "\n## The brief and the user\n")
	list, _, _ = strings.Cut(list, "\n## Added since\n")
	_, changes, _ := strings.Cut(preface, "\n## What the contract has changed since\n")
	if sum := fmt.Sprintf("%x", sha256.Sum256([]byte(changes))); sum != "3299cb51b433699def639f6bf380260357e384db6f0a650eb98ae8e8f0e30ab0" {
		t.Errorf("the table of changes in %s has changed. It follows the contract, and nothing else", listFile)
	}
	if sum := fmt.Sprintf("%x", sha256.Sum256([]byte(list))); sum != "21e54a3b73c40b8bd5de2c588b0c1b2567ad4d3df4c370ced48815b3674ae592" {
		t.Errorf("the promises of %s have changed. A promise that is broken is a bug, and is not to be reworded", listFile)
	}
}

// `make promises` plants the lies, and fails unless each is caught.
func TestEveryRuleHasALie(t *testing.T) {
	var covered []string
	for _, l := range slices.Concat(lies, operatorLies, featureLies) {
		covered = append(covered, l.rules...)
	}
	var source []byte
	for _, file := range must(filepath.Glob("rules*.go")) {
		source = append(source, must(os.ReadFile(file))...)
	}
	rules := regexp.MustCompile(`\brule\w+ += "(P.*)"`).FindAllSubmatch(source, -1)
	for _, rule := range rules {
		if !slices.Contains(covered, string(rule[1])) {
			t.Errorf("no lie shows that this rule can fail: %s", rule[1])
		}
	}
	if len(rules) < len(slices.Compact(slices.Sorted(slices.Values(covered)))) {
		t.Errorf("only %d rules were found in the source", len(rules))
	}
}

func TestEachPromiseIsReportedAsHeldBrokenOrNotExamined(t *testing.T) {
	c := &campaign{results: map[string]findings{"one": {ruleSafe: {examined: 5}}, "two": {ruleTold: {examined: 3, broken: 1}, ruleSeal: {}}}}
	var out strings.Builder
	err := c.report(make([]string, promiseCount), &out)
	if want := "it broke P4, and no more"; err == nil || err.Error() != want {
		t.Errorf("got the error %v, want %q", err, want)
	}
	for _, want := range []string{`P1 +held +5 times`, `P15 +held`, `P12 +held`, `P4 +BROKEN +1 of 3, in two`, `P6 +not examined`, `P41 +not examined`} {
		if !regexp.MustCompile(`(?m)^` + want).MatchString(out.String()) {
			t.Errorf("the report lacks %q:\n%s", want, &out)
		}
	}
	c.results["two"] = findings{}
	if c.report(make([]string, promiseCount), &out) != nil {
		t.Error("it failed with no promise broken")
	}
	if c.failed = []string{"two"}; c.report(make([]string, promiseCount), &out) == nil {
		t.Error("it passed though a run gave no record")
	}
}

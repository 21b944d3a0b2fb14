// Package losses reads what Belay says of acts and notices that would be lost, for the tests' operators.
package losses

import "regexp"

var (
	holder = regexp.MustCompile(`(\S+) holds what the log of`)
	code   = regexp.MustCompile(`--give-up (\w+)`)
)

// Holders names the voters whose logs keep a cluster from starting, by a validator's problem.
func Holders(problem string) []string { return firstGroups(holder, problem) }

// Codes returns those that would answer a confirmation's refusal.
func Codes(refusal error) []string {
	if refusal == nil {
		return nil
	}
	return firstGroups(code, refusal.Error())
}

func firstGroups(pattern *regexp.Regexp, text string) (groups []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		groups = append(groups, match[1])
	}
	return groups
}

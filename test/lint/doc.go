// Package lint holds the project's house rules, as tests: who may import whom,
// that the safety core stays pure, and that a bug which was found keeps its test.
package lint

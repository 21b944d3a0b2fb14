// Package lint holds the project's house rules, as tests: who may import whom,
// and that the safety core stays pure.
package lint

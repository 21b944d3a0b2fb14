package provision

import (
	"cmp"

	"golang.org/x/sync/errgroup"
)

// chainsAtOnce bounds how many chains are asked together. Their nodes may all be one provider's.
const chainsAtOnce = 64

// AskEach runs ask for each of some chains or nodes, many at once. It returns the answers in order, and the first item's error.
func AskEach[T, A any](items []T, ask func(T) (A, error)) ([]A, error) {
	answers, failures := make([]A, len(items)), make([]error, len(items))
	var asking errgroup.Group
	asking.SetLimit(chainsAtOnce)
	for i, item := range items {
		asking.Go(func() error { answers[i], failures[i] = ask(item); return nil })
	}
	_ = asking.Wait()
	return answers, cmp.Or(failures...)
}

// DoEach is [AskEach] with no answers.
func DoEach[T any](items []T, do func(T) error) error {
	_, err := AskEach(items, func(item T) (struct{}, error) { return struct{}{}, do(item) })
	return err
}

package main

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/message"
)

// Wherever a command takes a chain's ID, it takes its name. The names are those of the validator that it calls, or of
// the file that it works on. They are fetched only if one is needed.

// namesKey finds, in a command's context, the function that returns the names.
type namesKey struct{}

// learnNames gives a command its source of names, and resolves those in its flags.
func learnNames(cmd *cobra.Command, fetch func() ([]api.ChainName, error)) (err error) {
	cmd.SetContext(context.WithValue(cmd.Context(), namesKey{}, sync.OnceValues(fetch)))
	cmd.Flags().Visit(func(flag *pflag.Flag) {
		if chain, ok := flag.Value.(*chainFlag); ok {
			err = errors.Join(err, chain.resolve(cmd.Context()))
		}
	})
	return err
}

// learnNamesFrom is learnNames for a command that calls a validator.
func (r *remote) learnNamesFrom(ask func(context.Context) ([]api.ChainName, error)) error {
	return learnNames(r.cmd, func() ([]api.ChainName, error) {
		ctx, cancel := context.WithTimeout(r.cmd.Context(), r.timeout)
		defer cancel()
		return ask(ctx)
	})
}

// namesIn returns settlement's name, and then each chain's.
func namesIn(ctx context.Context) ([]api.ChainName, error) {
	if fetch, ok := ctx.Value(namesKey{}).(func() ([]api.ChainName, error)); ok {
		return fetch()
	}
	return nil, nil
}

// parseChain reads a chain's ID, its name, or "settlement". What can be read as an ID is one.
func parseChain(ctx context.Context, text string) (message.ChainID, error) {
	return findChain(text, func() ([]api.ChainName, error) { return namesIn(ctx) })
}

func findChain(text string, fetch func() ([]api.ChainName, error)) (message.ChainID, error) {
	if id, err := message.ParseChainID(text); err == nil {
		return id, nil
	}
	names, err := fetch()
	if err != nil {
		return message.ChainID{}, fmt.Errorf("%q is not a chain ID, and asking for the chains' names failed: %w", text, err)
	}
	id, err := api.FindChain(names, text)
	if err != nil {
		return id, misuse("%v", err)
	}
	return id, nil
}

// label shows a chain by its ID and, if that can be learned, its name.
func (o *output) label(id message.ChainID) string {
	names, _ := namesIn(o.cmd.Context())
	for _, chain := range names {
		if chain.ChainID == id {
			return api.Label(id, chain.Name)
		}
	}
	return id.String()
}

// chainFlag is a flag's chain. Its ID is zero unless given.
type chainFlag struct {
	text string
	id   message.ChainID
}

func (f *chainFlag) Type() string { return "CHAIN" }

func (f *chainFlag) String() string { return f.text }

func (f *chainFlag) Set(text string) error {
	if f.text != "" && f.text != text {
		return errors.New("it takes one chain; run the command once for each")
	}
	if id, err := message.ParseChainID(text); err == nil && id == (message.ChainID{}) {
		return errors.New("no chain has the ID 0")
	}
	if f.text = text; text == "" {
		return errors.New("give a chain's ID or name")
	}
	return nil
}

func (f *chainFlag) resolve(ctx context.Context) (err error) {
	f.id, err = parseChain(ctx, f.text)
	return err
}

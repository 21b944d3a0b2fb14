package main

import (
	"errors"
	"strconv"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/meridian-network/belay/internal/config"
)

func parseNumber(what, text string) (uint64, error) {
	base := 10 // so that a leading zero is not octal
	if len(text) > 2 && text[:2] == "0x" {
		base = 0
	}
	n, err := strconv.ParseUint(text, base, 64)
	if err != nil {
		return 0, misuse("%q is not a %s", text, what)
	}
	return n, nil
}

// asTyped is a flag that takes its value as a file does: a time may be in days, and a leading zero is not octal.
type asTyped struct{ pflag.Value }

func (f asTyped) Set(text string) error {
	if d, err := config.ParseDuration(text); err == nil && f.Type() == "duration" {
		text = d.String()
	} else if n, err := parseNumber("number", text); err == nil {
		text = strconv.FormatUint(n, 10)
	}
	return f.Value.Set(text)
}

// takeFlagsAsTyped applies [asTyped] to the times and whole numbers of a command, and of all under it.
func takeFlagsAsTyped(cmd *cobra.Command) {
	cmd.Flags().VisitAll(func(flag *pflag.Flag) {
		switch flag.Value.Type() {
		case "duration", "int", "uint", "uint64":
			flag.Value = asTyped{flag.Value}
		}
	})
	for _, under := range cmd.Commands() {
		takeFlagsAsTyped(under)
	}
}

// flagValues says what each of pflag's own kinds of flag takes.
var flagValues = map[string]string{
	"bool": "true or false", "duration": "a time with a unit, such as 250ms, 2s, 10m or 24h", "float64": "a number",
	"int": "a whole number", "int64": "a whole number", "uint": "a whole number", "uint64": "a whole number",
}

// flagError words a flag's wrong value without the name of the function that refused it.
func flagError(_ *cobra.Command, err error) error {
	wrong, ok := errors.AsType[*pflag.InvalidValueError](err)
	if !ok {
		return err
	}
	if want, known := flagValues[wrong.GetFlag().Value.Type()]; known {
		return misuse("--%s takes %s, not %q", wrong.GetFlag().Name, want, wrong.GetValue())
	}
	return err
}

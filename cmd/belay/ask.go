package main

import (
	"bufio"
	"errors"
	"os"
	"strings"

	"github.com/spf13/cobra"
)

var errDeclined = errors.New("nothing was changed")

// stdin is shared, since a reader takes more than a line, and a command may ask twice.
var stdin = bufio.NewReader(os.Stdin)

// readLine returns a line of input, or nothing if the command is interrupted.
func readLine(cmd *cobra.Command) string {
	typed := make(chan string, 1)
	go func() {
		line, _ := stdin.ReadString('\n')
		typed <- strings.TrimSpace(line)
	}()
	select {
	case line := <-typed:
		return line
	case <-cmd.Context().Done():
		return ""
	}
}

func addYesFlag(cmd *cobra.Command, usage string) { cmd.Flags().BoolP("yes", "y", false, usage) }

// ask shows what a command is about to do, and returns nil only if the operator agrees, or has given --yes.
func ask(cmd *cobra.Command, action string, describe func(*output)) error {
	yes, _ := cmd.Flags().GetBool("yes")
	return askUnless(yes, cmd, action, describe)
}

// askUnless is ask, for a question that may have been answered beforehand.
func askUnless(agreed bool, cmd *cobra.Command, action string, describe func(*output)) error {
	question := &output{cmd: cmd, aside: true}
	if err := question.show(nil, func() { describe(question) }); err != nil {
		return err
	}
	if agreed {
		return nil
	}
	cmd.PrintErrf("To %s, type yes: ", action)
	if !strings.EqualFold(readLine(cmd), "yes") {
		return errDeclined
	}
	return nil
}

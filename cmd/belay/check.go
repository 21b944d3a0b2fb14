package main

import (
	"context"
	"encoding/json"
	"io"
	"strings"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/spf13/cobra"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/base/jsonerror"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

const maxInputBytes = 16 << 20

type checkFlags struct {
	level   api.Level
	on      chainFlag
	at      uint64
	keepFor time.Duration
}

func checkCommand() *cobra.Command {
	var f checkFlags
	cmd := &cobra.Command{
		Use:   "check (CHAIN TX_HASH LOG_INDEX | MESSAGES | ACCESS_LIST_ENTRY...)",
		Short: "Ask whether messages may be included, and how safe they are",
		Long: `Ask whether messages may be included, and how safe they are. Give one of:

  a chain, a transaction's hash, and the log's index in its block
  a message or an array of them in JSON, or - to read that from standard input
  the entries of an access list

It exits 0 for valid, 3 for invalid, and 4 for retry.`,
		Example: `  belay check --config belay.yaml 901 0x5c50… 0
  belay check --min-level cross-safe --on 902 - < message.json
  belay check 0x0100… 0x03f2…`,
		Args: cobra.MinimumNArgs(1),
	}
	flags := cmd.Flags()
	flags.TextVar(&f.level, "min-level", api.CrossUnsafe, "the lowest `LEVEL` that will do")
	flags.Var(&f.on, "on", "the chain that would consume them")
	flags.Uint64Var(&f.at, "at", 0, "the `TIMESTAMP` at which they would be consumed (default: now)")
	flags.DurationVar(&f.keepFor, "unexpired-for", 0, "how long after that they must stay unexpired")
	var levels []string
	for _, level := range api.Levels {
		levels = append(levels, level.String())
	}
	_ = cmd.RegisterFlagCompletionFunc("min-level", cobra.FixedCompletions(levels, cobra.ShellCompDirectiveNoFileComp))
	return asking(cmd, f.run)
}

func (f *checkFlags) run(ctx context.Context, c *client.Client, r *remote, args []string) error {
	check, err := subject(ctx, c, r, args)
	if err != nil {
		return err
	}
	if f.at == 0 {
		f.at = uint64(time.Now().Unix())
		for _, m := range check.Messages {
			f.at = max(f.at, m.Identifier.Timestamp) // a chain's clock may be ahead of ours
		}
	}
	check.MinLevel = f.level
	check.Executing = api.Executing{ChainID: f.on.id, Timestamp: hexutil.Uint64(f.at), Timeout: hexutil.Uint64(max(f.keepFor, 0) / time.Second)}
	answer, err := c.Check(ctx, check)
	if err != nil {
		return err
	}
	outcome := map[api.Verdict]exit{api.Invalid: exitInvalid, api.Retry: exitRetry}
	return r.showThen(outcome[answer.Verdict], answer, func() {
		if answer.Verdict == api.Valid {
			r.line("valid at %v, as of notice %d", answer.Level, answer.Notice)
		} else {
			r.line("%s: %s", answer.Verdict, answer.Reason)
		}
	})
}

// subject returns a check with only its messages or access list.
func subject(ctx context.Context, c *client.Client, r *remote, args []string) (check api.Check, err error) {
	switch {
	case len(args) == 3 && !common.IsHexHash(args[2]):
		check.Messages = make([]message.Message, 1)
		check.Messages[0], err = locate(ctx, c, args[0], args[1], args[2])
	case len(args) == 1 && !common.IsHexHash(args[0]):
		check.Messages, err = parseMessages(args[0], r.cmd.InOrStdin())
	default:
		for _, entry := range args {
			if !common.IsHexHash(entry) {
				return check, misuse("%q is not an access list's entry of 32 bytes", entry)
			}
			check.AccessList = append(check.AccessList, common.HexToHash(entry))
		}
	}
	return check, err
}

func parseMessages(text string, stdin io.Reader) (messages []message.Message, err error) {
	if text == "-" {
		input, err := io.ReadAll(io.LimitReader(stdin, maxInputBytes))
		if err != nil {
			return nil, err
		}
		text = string(config.PlainText(input))
	}
	if !strings.HasPrefix(strings.TrimSpace(text), "[") {
		text = "[" + text + "]"
	}
	if err := json.Unmarshal([]byte(text), &messages); err != nil {
		return nil, misuse("reading the messages: %w", jsonerror.Plain(err))
	}
	if len(messages) == 0 {
		return nil, misuse("no message was given")
	}
	return messages, nil
}

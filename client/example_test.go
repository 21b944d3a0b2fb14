package client_test

import (
	"context"
	"fmt"
	"log"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/internal/rpc/rpctest"
	"github.com/meridian-network/belay/message"
)

// The examples talk to a scripted validator that has issued one notice.
func exampleValidator() rpctest.Door {
	backend := new(rpctest.Backend)
	backend.Publish(api.Fall{ChainID: rpctest.Chain, RebuildOn: rpctest.Block(98)})
	return rpctest.Open(rpctest.NewServer(backend))
}

func exampleClient() (belay *client.Client, stop func()) {
	validator := exampleValidator()
	belay, err := client.New([]string{validator.URL}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	return belay, func() {
		belay.Close()
		validator.Stop()
	}
}

// An entry point checks a transaction's messages before it accepts it.
func ExampleClient_Check() {
	belay, stop := exampleClient()
	defer stop()

	answer, err := belay.Check(context.Background(), api.Check{
		Messages:  []message.Message{rpctest.Message(65, 0)},
		MinLevel:  api.CrossUnsafe,
		Executing: api.Executing{ChainID: rpctest.Chain, Timestamp: 200},
	})
	fmt.Println(answer.Verdict, answer.Level, err)
	// Output: valid cross-safe <nil>
}

// A sequencer checks a block's messages, builds the block, and asks once more before it seals.
func ExampleClient_BeforeSeal() {
	belay, stop := exampleClient()
	defer stop()
	const blockTime = 12 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), blockTime/2)
	defer cancel()

	var checks []api.Check
	var sources []api.ChainBlock
	for _, block := range []uint64{80, 85, 95} {
		// The source block's hash comes with the log.
		sources = append(sources, api.ChainBlock{ChainID: rpctest.Chain, Block: *rpctest.Block(block)})
		checks = append(checks, api.Check{
			Messages:  []message.Message{rpctest.Message(block, 0)},
			MinLevel:  api.CrossUnsafe,
			Executing: api.Executing{ChainID: rpctest.Chain, Timestamp: 200, Timeout: 24},
		})
	}
	answers, _ := belay.CheckAll(ctx, checks) // What got no answer is retry, and waits for the next block.
	draft := client.Draft{ChainID: rpctest.Chain}
	for i, answer := range answers {
		if answer.Verdict == api.Valid {
			draft.Add(sources[i], answer)
		}
	}

	switch decision := belay.BeforeSeal(ctx, draft); {
	case decision.MaySeal(blockTime):
		declaration := decision.Declaration(*rpctest.Block(101)) // It is for DeclareLinks.
		fmt.Println("seal with", uint64(declaration.Messages), "messages")
	case decision.Action == client.Rebuild:
		fmt.Println("rewind to", decision.Rebuild.RebuildOn)
	case decision.Action == client.Recheck:
		fmt.Println("check the messages again")
	default:
		fmt.Println("seal without messages")
	}
	// Output: seal with 2 messages
}

// An indexer follows notices, to learn which blocks have fallen. A sequencer needs [client.Client.FollowRebuilds] instead.
func ExampleClient_FollowNotices() {
	belay, stop := exampleClient()
	defer stop()
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()

	err := belay.FollowNotices(ctx, 0, func(notice api.Notice) {
		for _, fall := range notice.Chains {
			if fall.ChainID == rpctest.Chain && fall.RebuildOn != nil {
				fmt.Println(notice.Cause, "- fell back to block", fall.RebuildOn.Number)
				cancel()
			}
		}
	})
	fmt.Println(err)
	// Output:
	// rollback - fell back to block 98
	// context canceled
}

func ExampleAdmin_Halt() {
	validator := exampleValidator()
	defer validator.Stop()
	admin, err := client.NewAdmin([]string{validator.AdminURL}, rpctest.Secret)
	if err != nil {
		log.Fatal(err)
	}
	defer admin.Close()

	number, err := admin.Halt(context.Background(), api.HaltRequest{Reason: "a bridge is being drained"})
	fmt.Println(number, err)
	// Output: 1 <nil>
}

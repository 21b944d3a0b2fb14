package main

import (
	"context"
	"regexp"
	"slices"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/client"
	"github.com/meridian-network/belay/message"
)

// noticesSearched is how far back a short hash is looked for, if it comes without its number.
const noticesSearched = 100

// shortBlock is a block as the commands print it, 382:a5f5508d, or only its hash.
var shortBlock = regexp.MustCompile(`^(?:(\d+):)?(?:0x)?([0-9a-fA-F]{8,63})$`)

func hashBegins(hash common.Hash, digits string) bool {
	return strings.HasPrefix(hash.Hex()[2:], strings.ToLower(digits))
}

// askBlock asks about a block that is given by its number, its hash, or in short.
func askBlock(ctx context.Context, c *client.Client, chain message.ChainID, text string) (api.BlockReport, error) {
	if common.IsHexHash(text) {
		return c.BlockByHash(ctx, chain, common.HexToHash(text))
	}
	var level api.Level
	if level.UnmarshalText([]byte(text)) == nil {
		return c.BlockByLevel(ctx, chain, level)
	}
	number, notNumber := parseNumber("block number, hash or level", text)
	short := shortBlock.FindStringSubmatch(text)
	if short == nil && notNumber != nil {
		return api.BlockReport{}, notNumber
	}
	if short != nil {
		candidates, err := blocksMeant(ctx, c, chain, short[1])
		if err != nil {
			return api.BlockReport{}, err
		}
		if k := slices.IndexFunc(candidates, func(b api.Block) bool { return hashBegins(b.Hash, short[2]) }); k >= 0 {
			return askAbout(ctx, c, chain, candidates[k])
		}
		if notNumber != nil { // Otherwise it was a number of eight digits or more.
			return api.BlockReport{ChainID: chain, Standing: api.Unknown}, nil
		}
	}
	return c.BlockByNumber(ctx, chain, number)
}

// askAbout goes by the block's number if that still means it. A hash alone may need the chain's nodes.
func askAbout(ctx context.Context, c *client.Client, chain message.ChainID, b api.Block) (api.BlockReport, error) {
	if report, err := c.BlockByNumber(ctx, chain, b.Number); err == nil && report.Block == b {
		return report, nil
	}
	return c.BlockByHash(ctx, chain, b.Hash)
}

// blocksMeant lists the blocks that have had a number. With no number, it lists those that recent notices name.
func blocksMeant(ctx context.Context, c *client.Client, chain message.ChainID, numberText string) (blocks []api.Block, err error) {
	if numberText != "" {
		number, err := parseNumber("block number", numberText)
		if err != nil {
			return nil, err
		}
		report, err := c.BlockByNumber(ctx, chain, number)
		return append(report.Replaced, report.Block), err
	}
	status, err := c.Status(ctx)
	if err != nil {
		return nil, err
	}
	_, _, err = eachNotice(ctx, c, status, cursorBefore(status, noticesSearched), func(notice api.Notice) error {
		blocks = append(blocks, notice.Fault.Block)
		for _, fall := range notice.Chains {
			for _, b := range []*api.Block{fall.FirstReplaced, fall.LastReplaced, fall.RebuildOn} {
				if b != nil {
					blocks = append(blocks, *b)
				}
			}
			if fall.Via != nil {
				blocks = append(blocks, fall.Via.Block)
			}
		}
		return nil
	})
	return blocks, err
}

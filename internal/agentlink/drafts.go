package agentlink

import (
	"context"
	"encoding/binary"
	"io"
	"strconv"

	"github.com/ethereum/go-ethereum/common"
)

// DraftsPath serves a stream with a [Draft] for each block that the sequencer begins to push, its fields big-endian.
// Followed by a slash and a draft's ID, it serves that block's receipts as [ReceiptsPath] does, while they arrive.
const DraftsPath = "/drafts"

// Draft is a block that is being built. It has no hash yet, and may never be published.
type Draft struct {
	ID, Number, Timestamp uint64
	Parent                common.Hash
}

// ServesDrafts reports whether the last Check found an agent that takes pushes from its sequencer.
func (c *Client) ServesDrafts() bool {
	last := c.checked.Load()
	return last != nil && last.status.Drafts
}

// Drafts passes on each draft as it begins, until the stream fails or the client is closed.
func (c *Client) Drafts(ctx context.Context, begun func(Draft)) error {
	return c.listen(ctx, DraftsPath, minDraftGap, func(stream io.Reader) error {
		var draft Draft
		err := binary.Read(stream, binary.BigEndian, &draft)
		if err == nil {
			begun(draft)
		}
		return err
	})
}

// DraftReceipts is [Client.Receipts] for a draft.
func (c *Client) DraftReceipts(ctx context.Context, id uint64) (io.ReadCloser, error) {
	return c.get(ctx, DraftsPath+"/"+strconv.FormatUint(id, 10))
}

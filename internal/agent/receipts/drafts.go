package receipts

import (
	"encoding/binary"
	"net/http"
	"strconv"
)

// announceDrafts tells a validator of each push as it begins, so that it can hash the receipts while they are made.
func (c *Cache) announceDrafts(w http.ResponseWriter, r *http.Request) {
	for r.Context().Err() == nil {
		draft, replaced := c.lastDraft.Watch()
		if draft.ID != 0 {
			// A failure of either ends the request's context.
			_ = binary.Write(w, binary.BigEndian, draft)
			_ = http.NewResponseController(w).Flush()
		}
		select {
		case <-replaced:
		case <-r.Context().Done():
		}
	}
}

func (c *Cache) sendDraft(w http.ResponseWriter, r *http.Request) {
	id, _ := strconv.ParseUint(r.PathValue("id"), 10, 64) // No draft has 0.
	if b := c.pushed(id); b != nil {
		b.send(r.Context(), w)
	} else {
		http.NotFound(w, r)
	}
}

func (c *Cache) pushed(id uint64) *block {
	c.mu.Lock()
	defer c.mu.Unlock()
	for b := range c.blocks {
		if b.named != nil && b.draft.ID == id {
			return b
		}
	}
	return nil
}

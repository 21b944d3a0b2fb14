package ethrpc

import (
	"bytes"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/api/compact"
)

// EachLogOfFrame lends visit each log of one whole [compact] frame. It returns [io.EOF] for a stream's end mark.
func EachLogOfFrame(frame []byte, visit func(origin common.Address, topics []common.Hash, data []byte)) error {
	body := bytes.NewBuffer(frame)
	head, err := compact.ReadHead(body)
	if err != nil {
		return err
	} else if head.BodyBytes != body.Len() {
		return compact.ErrMalformed
	}
	expanded := expandedBuffers.get()
	defer expandedBuffers.recycle(expanded)
	var log rawLog
	return compact.Expand(room(expanded, head.ExpandedBytes), body.Bytes(), func(receipt []byte) error {
		return log.each(receipt, func() { visit(log.address, log.topics, log.data) })
	})
}

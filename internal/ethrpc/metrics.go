package ethrpc

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

var (
	receiptBytesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_node_receipt_bytes_total", Help: "Bytes of receipts read from the chains' nodes.",
	})
	agentBytesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_agent_receipt_bytes_total", Help: "Bytes of receipts read from the chains' agents.",
	})
	agentBlocksTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_agent_blocks_total", Help: "Blocks whose receipts came from an agent.",
	})
	agentDraftsTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_agent_blocks_ahead_total", Help: "Blocks whose receipts began to come before they were published.",
	})
	agentMissesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_agent_misses_total", Help: "Blocks that the nodes served, because an agent failed or was slow.",
	})
	hedgesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_node_hedges_total", Help: "Reads put to a further node, because the one before failed or was slow.",
	})
	falseRepliesTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_node_false_replies_total", Help: "Replies that a block's hash proved false.",
	})
	throttledTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_node_reads_throttled_total", Help: "Reads that a node refused as too many.",
	})
	rationedTotal = promauto.NewCounter(prometheus.CounterOpts{
		Name: "belay_node_reads_rationed_total", Help: "Reads for clients that were not sent, because the node had had its ration.",
	})
)

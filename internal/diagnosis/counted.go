package diagnosis

import (
	"math"
	"time"

	"github.com/meridian-network/belay/api"
)

// counted is a trouble that shows in a metric.
type counted struct {
	metrics []string
	// lasts is how long the trouble is listed after a counter has risen. It is zero for a gauge, whose trouble
	// is listed while that is above zero.
	lasts        time.Duration
	kind         api.TroubleKind
	text, advice string
}

var countedTroubles = [...]counted{
	{
		[]string{"belay_digest_mismatches_total"}, time.Hour, api.TroubleReadingsDiffer,
		"Two readings of one block have differed, so some validator's memory or processor may be faulty.",
		"Search every validator's log for `two readings of a block differ`, and stop the one that keeps misreading.",
	},
	{
		[]string{"belay_digest_second_hashing_failures_total"}, 10 * time.Second, api.TroubleHashedOnce,
		"Some messages look forged, but get retry, as only one validator has been able to hash their block.",
		"Start any validator that is down, and see that a node of each chain serves its blocks' receipts.",
	},
	{
		[]string{"belay_rpc_panics_total"}, math.MaxInt64, api.TroublePanicked,
		"A call to this validator has met a bug.",
		"Find `a method panicked` in its log, and report that line. This is listed until it is restarted.",
	},
	{
		[]string{"belay_cleartext_credentials_total"}, 10 * time.Minute, api.TroubleKeysInTheClear,
		"Another machine has lately sent this validator a key or an admin token in the clear, which was not accepted.",
		"Find `in the clear` in its log. Give that client an https URL, and a new key if the old one may have been overheard.",
	},
	{
		[]string{"belay_archive_damaged_total"}, 10 * time.Minute, api.TroubleArchiveDamaged,
		"An object in the archive was damaged, swapped or gone. This validator writes it again.",
		"Find out what else writes to the bucket, or deletes from it.",
	},
	{
		[]string{"belay_index_unwritten_total", "belay_index_damaged_total"}, 10 * time.Minute, api.TroubleIndexFailing,
		"This validator has lately failed to write its log index, or to read it back.",
		"Free some space, or replace the disk, one validator's at a time. With no archive it may have the last copy of a log, so keep it until the new one has filled its history.",
	},
	{
		[]string{"belay_index_over_budget_bytes"}, 0, api.TroubleIndexOverBudget,
		"This validator's log index exceeds its budget.",
		"See that the disk has room, and raise tuning.index_budget_mb, or set up or mend the archive. " +
			"Do not delete the index, as it may have the last copy of a log.",
	},
}

// Counters finds the troubles that a validator's metrics show. The zero value has seen none.
type Counters [len(countedTroubles)]struct {
	total  float64
	roseAt time.Time
}

// Observe takes each metric's total, by name, and lists the troubles.
func (c *Counters) Observe(now time.Time, totals map[string]float64) (all []api.Trouble) {
	for k, trouble := range countedTroubles {
		total := 0.0
		for _, name := range trouble.metrics {
			total += totals[name]
		}
		isGauge := trouble.lasts == 0
		if total > c[k].total || isGauge {
			c[k].roseAt = now
		}
		c[k].total = total
		if total > 0 && now.Sub(c[k].roseAt) <= trouble.lasts {
			all = append(all, api.Trouble{Kind: trouble.kind, Warning: true, Text: trouble.text, Advice: trouble.advice})
		}
	}
	return all
}

package workload

import (
	"cmp"
	"errors"
	"slices"
	"time"
)

// DefaultQueue is that of a narrow link which names none.
const DefaultQueue = 50 * time.Millisecond

// Limits is what each validator has, from From until the run's end. Zero means no limit.
type Limits struct {
	// From leaves the validators some time with plenty, which shows what the load needs.
	From time.Duration `yaml:"from"`
	// Mbit is what its link carries each second, each way, and Queue how long a packet may wait for that link.
	Mbit  float64       `yaml:"mbit,omitempty"`
	Queue time.Duration `yaml:"queue,omitempty"`
	Cores float64       `yaml:"cores,omitempty"`
}

// NarrowsLinks reports whether a validator's link is ever narrow.
func (w *Workload) NarrowsLinks() bool {
	lasting := w.Cluster.Limits != nil && w.Cluster.Limits.Mbit > 0
	return lasting || slices.ContainsFunc(w.Events, func(e Event) bool { return e.Do == NarrowLink })
}

// Starves reports whether a validator's link is ever narrow, or its CPU capped.
func (w *Workload) Starves() bool {
	return w.Cluster.Limits != nil || slices.ContainsFunc(w.Events, Event.Starves)
}

// Starves reports whether the event narrows a validator's link, or caps its CPU.
func (e Event) Starves() bool { return e.Do == NarrowLink || e.Do == CapCPU }

// LongestQueue is that of any narrow link.
func (w *Workload) LongestQueue() (longest time.Duration) {
	if w.Cluster.Limits != nil {
		longest = w.Cluster.Limits.Queue
	}
	for _, e := range w.Events {
		longest = max(longest, e.Queue)
	}
	return longest
}

// ScaleLimits multiplies the width of every narrow link, and every cap on CPU.
func (w *Workload) ScaleLimits(factor float64) error {
	if factor <= 0 || !w.Starves() {
		return errors.New("needs a positive factor, and a workload that narrows links or caps CPU")
	}
	c := &checker{w: w}
	if limits := w.Cluster.Limits; limits != nil {
		limits.Mbit, limits.Cores = factor*limits.Mbit, factor*limits.Cores
		c.limits(limits)
	}
	for i := range w.Events {
		switch e := &w.Events[i]; e.Do {
		case NarrowLink:
			e.Mbit *= factor
			c.mbit("mbit", e.Mbit)
		case CapCPU:
			e.Cores *= factor
			c.cores("cores", e.Cores)
		}
	}
	if c.err != nil {
		return errors.New(c.err.Field + " " + c.err.Problem)
	}
	return nil
}

func (c *checker) limits(l *Limits) {
	const path = "cluster.limits"
	c.require(l.Mbit != 0 || l.Cores != 0, path, "needs mbit, cores or both")
	within(c, path+".from", l.From, 0, c.w.Duration)
	c.require(l.Mbit != 0 || l.Queue == 0, path+".queue", "needs mbit")
	if l.Mbit != 0 {
		c.mbit(path+".mbit", l.Mbit)
		c.queue(path+".queue", &l.Queue)
	}
	if l.Cores != 0 {
		c.cores(path+".cores", l.Cores)
	}
}

// The kernel counts a queue's bytes in 32 bits, which bounds the width and the queue together.
func (c *checker) mbit(field string, mbit float64) { within(c, field, mbit, 0.2, 5000) }

func (c *checker) queue(field string, queue *time.Duration) {
	*queue = cmp.Or(*queue, DefaultQueue)
	within(c, field, *queue, time.Millisecond, 5*time.Second)
}

func (c *checker) cores(field string, cores float64) { within(c, field, cores, 0.01, 1000) }

package bulk

import "time"

// meterSpan is how much of the workers' time tells their capacity.
const meterSpan = 4 * time.Second

type meter struct {
	publishedBytes uint64
	// The workers have lately taken busy over bytes of first hashings. A second takes less for each byte.
	bytes int64
	busy  time.Duration
}

func (m *meter) note(class Class, inputBytes int, took time.Duration) {
	if firstHashing := class == Published || class == Draft; inputBytes == 0 || !firstHashing {
		return
	}
	if class == Published {
		m.publishedBytes += uint64(inputBytes)
	}
	if m.bytes, m.busy = m.bytes+int64(inputBytes), m.busy+took; m.busy > meterSpan {
		m.bytes, m.busy = m.bytes/2, m.busy/2
	}
}

// Pace returns how many bytes of published blocks the workers have hashed so far, and how many they can hash in a
// second. That is zero until it is known.
func Pace() (publishedBytes, capacity uint64) {
	q := processQueue()
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.busy > 0 {
		capacity = uint64(float64(q.bytes) * float64(q.workers) / q.busy.Seconds())
	}
	return q.publishedBytes, capacity
}

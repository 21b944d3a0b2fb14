package safety_test

import (
	"fmt"
	"slices"
	"sort"
	"testing"
	"time"
)

// source names the block that a message, a link or an entry of a reach points to:
// a chain, and how far below the consumer's own height.
type source struct{ chain, below int32 }

// BenchmarkShapes finds one 5-block cascade over the three shapes of graph that
// journal/graph-shape.md weighs. All are stripped alike of the core's bookkeeping, and
// every block shares one list of sources, which flatters those that read many.
func BenchmarkShapes(b *testing.B) {
	const depth, messagesPerBlock = 5, 6667 // 40,000 a second over 12 chains
	for _, chains := range []int{12, 120} {
		messages := make([]source, messagesPerBlock)
		for k := range messages {
			messages[k] = source{chain: int32(k % chains), below: int32(k / chains % 3)}
		}
		links := messages[:chains]
		for _, stall := range []time.Duration{15 * time.Minute, 12 * time.Hour} {
			top := int32(stall.Seconds()) / blockSeconds
			run := func(shape string, highestInside func(cut []int32, i int) int32) {
				b.Run(fmt.Sprintf("chains=%d/stall=%v/%s", chains, stall, shape), func(b *testing.B) {
					for b.Loop() {
						cut := slices.Repeat([]int32{top}, chains)
						cut[chains/2] -= depth
						if lowerBy(cut, highestInside); slices.Max(cut) != top-depth || slices.Min(cut) != top-depth {
							b.Fatalf("the cut is %v", cut)
						}
					}
				})
			}
			run("messages", func(cut []int32, i int) int32 { return scan(cut, i, messages) })
			run("links", func(cut []int32, i int) int32 { return scan(cut, i, links) })
			run("reach", func(cut []int32, i int) int32 { return bisect(cut, i, links) })
		}
	}
}

func lowerBy(cut []int32, highestInside func(cut []int32, i int) int32) {
	for moved := true; moved; {
		moved = false
		for i := range cut {
			if height := highestInside(cut, i); height < cut[i] {
				cut[i], moved = height, true
			}
		}
	}
}

func escapes(cut []int32, number int32, sources []source) bool {
	return slices.ContainsFunc(sources, func(s source) bool { return number-s.below > cut[s.chain] })
}

// scan reads every block above the finalized head, as a block's sources say nothing of its ancestors'.
func scan(cut []int32, i int, sources []source) int32 {
	for number := int32(1); number <= cut[i]; number++ {
		if escapes(cut, number, sources) {
			return number - 1
		}
	}
	return cut[i]
}

func bisect(cut []int32, i int, reach []source) int32 {
	if !escapes(cut, cut[i], reach) {
		return cut[i]
	}
	return int32(sort.Search(int(cut[i]), func(k int) bool { return escapes(cut, int32(k+1), reach) }))
}

package logcopy

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"

	"github.com/meridian-network/belay/internal/raftlog"
)

// part names an object that holds a whole log, or a tail.
type part struct{ restore, history, after, last uint64 }

const partName = "%d/%x/%d-%d"

func (p part) String() string { return fmt.Sprintf(partName, p.restore, p.history, p.after, p.last) }

func (p part) isWhole() bool { return p.after == 0 }

// stored is what a part holds. Its writer's clock is only shown to the operator.
type stored struct {
	Copy        *raftlog.Copy
	UnixSeconds uint64
	Signature   []byte `rlp:"optional"`
	Summary     []byte `rlp:"optional"`
}

// series has the parts of one history, from the one that ends latest. It is never empty.
type series []part

// end says how far the series goes, in a form that can be compared and stored.
func (s series) end() string {
	return part{restore: s[0].restore, history: s[0].history, last: s[0].last}.String()
}

func (s series) wholes() []part {
	return slices.DeleteFunc(slices.Clone(s), func(p part) bool { return !p.isWhole() })
}

// listing is what a folder holds.
type listing struct {
	names  []string
	series []series
}

func (f *folder) list(ctx context.Context) (l listing, err error) {
	if l.names, err = f.store.list(ctx, f.name); err != nil {
		return l, err
	}
	parts := partsNamed(l.names)
	for k, p := range parts {
		if k == 0 || p.history != parts[k-1].history {
			l.series = append(l.series, nil)
		}
		l.series[len(l.series)-1] = append(l.series[len(l.series)-1], p)
	}
	return l, nil
}

// listSeries lists the parts of one history, which may have none.
func (f *folder) listSeries(ctx context.Context, restore, history uint64) ([]part, error) {
	place := path.Dir(part{restore: restore, history: history}.String())
	names, err := f.store.list(ctx, f.name+"/"+place)
	for k, name := range names {
		names[k] = place + "/" + name
	}
	return partsNamed(names), err
}

// partsNamed returns the parts among some names, history by history, and each from the one that ends latest.
func partsNamed(names []string) (parts []part) {
	for _, name := range names {
		var p part
		if _, err := fmt.Sscanf(name, partName, &p.restore, &p.history, &p.after, &p.last); err == nil {
			parts = append(parts, p)
		}
	}
	slices.SortFunc(parts, func(a, b part) int {
		return cmp.Or(cmp.Compare(a.history, b.history), cmp.Compare(b.last, a.last))
	})
	return parts
}

func replacesName(restore uint64) string { return fmt.Sprintf("%d/replaces", restore) }

// replaceOthers notes that a restore takes the place of every other copy, as far as that goes now.
func (f *folder) replaceOthers(ctx context.Context, l listing, restore uint64) error {
	var ends []string
	for _, s := range l.series {
		if s[0].restore != restore {
			ends = append(ends, s.end())
		}
	}
	return f.write(ctx, replacesName(restore), ends)
}

package report

import (
	"cmp"
	"maps"
	"math"
	"slices"
)

// binBits is how many bits of a time's mantissa name its bin.
const binBits = 8

// times is a histogram of milliseconds, with bins that are a fixed share of their value wide. Unlike an HDR histogram it
// is sparse, since a run has several for each second, and it takes negative and endless times. The zero value is empty.
type times struct {
	bins  map[uint32]bin
	count int
	least float64
}

type bin struct {
	count int
	most  float64
}

func (t *times) add(ms float64) { t.addBin(bin{1, ms}, ms) }

func (t *times) addBin(more bin, least float64) {
	if t.bins == nil {
		t.bins = map[uint32]bin{}
		t.least = least
	}
	t.count += more.count
	t.least = min(t.least, least)
	key := uint32(math.Float64bits(more.most) >> (52 - binBits))
	if was, known := t.bins[key]; known {
		more = bin{was.count + more.count, max(was.most, more.most)}
	}
	t.bins[key] = more
}

func (t *times) merge(other *times) {
	for _, b := range other.bins {
		t.addBin(b, other.least)
	}
}

func (t *times) spread() Spread {
	if t.count == 0 {
		return Spread{}
	}
	at := t.quantiles()
	return Spread{Count: t.count, Min: Ms(t.least), P50: at(500), P90: at(900), P99: at(990), P999: at(999), Max: at(1000)}
}

// quantiles needs some times.
func (t *times) quantiles() func(perMille int) Ms {
	bins := slices.SortedFunc(maps.Values(t.bins), func(a, b bin) int { return cmp.Compare(a.most, b.most) })
	return func(perMille int) Ms {
		i := 0
		for rank := (t.count*perMille + 999) / 1000; rank > bins[i].count; i++ {
			rank -= bins[i].count
		}
		return Ms(bins[i].most)
	}
}

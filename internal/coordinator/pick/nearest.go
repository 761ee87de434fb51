package pick

import (
	"iter"
	"slices"

	"github.com/golang/geo/r3"
)

// neighbour packs a metro's distance in metres above its number, so that it sorts fast.
type neighbour int64

func newNeighbour(metro int, km float64) neighbour { return neighbour(km*1000)<<32 | neighbour(metro) }

func (n neighbour) metro() int  { return int(uint32(n)) }
func (n neighbour) km() float64 { return float64(n>>32) * 0.001 }

// byDistance returns every metro, nearest first.
func byDistance(metros []metro, from r3.Vector) []neighbour {
	sorted := make([]neighbour, len(metros))
	for i := range metros {
		sorted[i] = newNeighbour(i, apart(from, metros[i].at))
	}
	slices.Sort(sorted)
	return sorted
}

// nearestMetros returns the count metros nearest to the prover, in order, or all if there are fewer.
// It sorts by insertion, because the order from the centre is nearly the right one.
func (d *draft) nearestMetros(count int) []neighbour {
	if count = min(count, len(d.metros)); count <= len(d.nearest) {
		return d.nearest[:count]
	}
	list := d.nearest[:0]
	for _, central := range d.central {
		n := newNeighbour(central.metro(), apart(d.prover, d.metros[central.metro()].at))
		if len(list) < count {
			list = append(list, n)
		} else if n > list[count-1] {
			continue
		}
		i := len(list) - 1
		for ; i > 0 && list[i-1] > n; i-- {
			list[i] = list[i-1]
		}
		list[i] = n
	}
	d.nearest = list
	return list
}

// outwards yields every metro, nearest to the prover first. Few walks get far, so it sorts as it goes.
func (d *draft) outwards() iter.Seq[*metro] {
	return func(yield func(*metro) bool) {
		for i := range d.metros {
			if i == len(d.nearest) {
				d.nearestMetros(max(longestList, 4*i))
			}
			if !yield(&d.metros[d.nearest[i].metro()]) {
				return
			}
		}
	}
}

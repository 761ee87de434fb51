package entry

import (
	"cmp"
	"maps"
	"slices"

	"regioncheck/internal/base/codec"
)

// A Generation orders the runs of one replica. The random draw breaks a tie between two runs that choose the same number.
type Generation struct{ Number, Draw uint64 }

// After reports whether g is of a later run than other.
func (g Generation) After(other Generation) bool {
	return cmp.Or(cmp.Compare(g.Number, other.Number), cmp.Compare(g.Draw, other.Draw)) > 0
}

// Generations has the latest that is known of each replica. Messages share it, so it is replaced and never changed.
type Generations map[string]Generation

// With returns the later generation of each replica.
func (gs Generations) With(others Generations) Generations {
	merged := Generations{}
	maps.Copy(merged, gs)
	for name, g := range others {
		if g.After(merged[name]) {
			merged[name] = g
		}
	}
	return merged
}

// Covers reports whether gs shuts out every run that others does.
func (gs Generations) Covers(others Generations) bool {
	for name, g := range others {
		if g.After(gs[name]) {
			return false
		}
	}
	return true
}

// Append appends the encoding.
func (gs Generations) Append(b []byte) []byte {
	return codec.AppendList(b, slices.Sorted(maps.Keys(gs)), func(b []byte, name string) []byte {
		return codec.AppendUvarints(codec.AppendBytes(b, name), gs[name].Number, gs[name].Draw)
	})
}

// ReadGenerations reads what Append wrote.
func ReadGenerations(r *codec.Reader) Generations {
	gs := Generations{}
	names := codec.List(r, func() string {
		name := string(r.Bytes())
		gs[name] = Generation{r.Uvarint(), r.Uvarint()}
		return name
	})
	r.Require(len(names) == len(gs) && slices.IsSorted(names))
	return gs
}

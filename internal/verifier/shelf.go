package verifier

import "regioncheck/internal/wire"

const shelfPage = 256

// shelf holds the answers of remembered outcomes. A map would give each value
// of that size an allocation of its own, for the collector to walk.
type shelf struct {
	pages []*[shelfPage][2]wire.Answer
	used  uint32
	free  []uint32
}

func (s *shelf) put(answers *[2]wire.Answer) (place uint32) {
	if last := len(s.free) - 1; last >= 0 {
		place, s.free = s.free[last], s.free[:last]
	} else {
		if place = s.used; place%shelfPage == 0 {
			s.pages = append(s.pages, new([shelfPage][2]wire.Answer))
		}
		s.used++
	}
	*s.at(place) = *answers
	return place
}

func (s *shelf) at(place uint32) *[2]wire.Answer { return &s.pages[place/shelfPage][place%shelfPage] }

func (s *shelf) release(place uint32) { s.free = append(s.free, place) }

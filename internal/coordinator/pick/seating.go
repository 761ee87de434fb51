package pick

import (
	"cmp"
	"math"
	"slices"

	"regioncheck/api"
)

const (
	// standIns is how many verifiers are listed for each seat.
	standIns = 32
	// swapRounds is how often every seat is reconsidered, at most.
	swapRounds = 2
	// A plan has lower prices than a pick with a hint. Real provers bunch in places that the crowd
	// does not know of, so a seat that helps a few of the crowd may help many of them.
	blindSeatPrice = 0.25
	blindKmPrice   = 0.0005
)

// loyalty turns what a stand-in loses of the crowd into points against a price for load. Small losses
// count for more, because several stand-ins lose more than their sum. Large ones must still give way
// to a verifier that is full.
func loyalty(loss float64) float64 { return 6 * math.Sqrt(loss) }

// seat lists who may fill one place in a set, best first.
type seat []standIn

type standIn struct {
	*member
	loss float64 // points, against the first choice
}

// seating fills all eight seats, and then gives up those that do not pay for themselves.
func (r *rehearsal) seating() []seat {
	var set []int
	for len(set) < min(api.MaxVerifiers, len(r.witnesses)) {
		set = append(set, r.rank(set)[0].witness)
	}
	rankings := r.improve(set)
	for len(set) > api.MinVerifiers+1 {
		idlest := 0
		for i := range rankings {
			if rankings[i].pay() < rankings[idlest].pay() {
				idlest = i
			}
		}
		if rankings[idlest].pay() >= blindSeatPrice {
			break
		}
		set = without(set, idlest)
		rankings = r.improve(set)
	}

	seats := make([]seat, len(set))
	for i, ranking := range rankings {
		for _, rated := range ranking[:min(standIns, len(ranking))] {
			seats[i] = append(seats[i], standIn{r.witnesses[rated.witness].member, loyalty(ranking.pay() - rated.pay)})
		}
	}
	// Those who surround the centre sit first, so that no seat has to be held back for them.
	var faced compass
	for i := range seats {
		slices.SortStableFunc(seats[i:], func(a, b seat) int {
			return cmp.Compare((b[0].faces &^ faced).count(), (a[0].faces &^ faced).count())
		})
		faced |= seats[i][0].faces
	}
	return seats
}

func without[T any](set []T, i int) []T { return slices.Delete(slices.Clone(set), i, i+1) }

// improve swaps members of the set while that raises its score. It returns each seat's ranking.
func (r *rehearsal) improve(set []int) []ranking {
	rankings := make([]ranking, len(set))
	for step, unchanged := 0, 0; step < swapRounds*len(set) && unchanged < len(set); step++ {
		i := step % len(set)
		rankings[i] = r.rank(without(set, i))
		if best := rankings[i][0].witness; best != set[i] {
			set[i], unchanged = best, 0
		}
		unchanged++
	}
	return rankings
}

// ranking lists the witnesses that could take a seat, best first.
type ranking []rating

func (r ranking) pay() float64 { return r[0].pay }

type rating struct {
	witness int
	pay     float64 // the points that it adds to the others
}

func (r *rehearsal) rank(others []int) ranking {
	var faced compass
	for _, w := range others {
		faced |= r.witnesses[w].faces
	}
	gains := r.gains(others)
	ratings := make(ranking, 0, len(gains))
	for i, w := range r.witnesses {
		if !slices.Contains(others, i) {
			ratings = append(ratings, rating{i, gains[i] + urgent*facePrice*(w.faces&^faced).count() - blindKmPrice*w.km})
		}
	}
	slices.SortFunc(ratings, func(a, b rating) int { return cmp.Compare(b.pay, a.pay) })
	return ratings
}

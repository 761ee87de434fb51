package coverage

import (
	"cmp"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/coordinator/forecast"
)

// leastChange is the smallest loss or gain worth telling. Less may be the picker's choice among equals.
const leastChange = 0.01

// Loss is what would be left if one verifier failed, or all of a metro's.
type Loss struct {
	// Verifier is empty for a whole metro that has several.
	Verifier string `json:"verifier,omitzero"`
	Metro    string `json:"metro"`
	// Fatal marks a single point of failure: without it no challenge is issued, or nobody is confirmed.
	Fatal bool `json:"fatal"`
	// Stops says that no challenge is issued.
	Stops     bool    `json:"stops_challenges"`
	Confirmed float64 `json:"confirmed"`
}

// String names what is lost.
func (l Loss) String() string {
	if l.Verifier == "" {
		return "all of " + l.Metro
	}
	return l.Verifier
}

func (l Loss) takes(v api.Listing) bool {
	return v.Metro == l.Metro && (l.Verifier == "" || v.Verifier == l.Verifier)
}

// losses fails each verifier and each metro in turn, and checks again the cells that used it.
func (s *study) losses(base []forecast.Result) []Loss {
	var losses []Loss
	inMetro := map[string]int{}
	for _, v := range s.Verifiers {
		losses = append(losses, Loss{Verifier: v.Verifier, Metro: v.Metro})
		if inMetro[v.Metro]++; inMetro[v.Metro] == 2 {
			losses = append(losses, Loss{Metro: v.Metro})
		}
	}
	before := forecast.Confirmed(base)
	parallel.Each(losses, func(_ int, l *Loss) {
		var used int
		var atRisk []int
		for i, r := range base {
			if slices.ContainsFunc(r.Picked, func(v int) bool { return l.takes(s.Verifiers[v]) }) {
				if used++; r.Confirmed() {
					atRisk = append(atRisk, i)
				}
			}
		}
		t, after := trial{s.Verifiers, s.Link, l.takes}, before
		if len(atRisk) == before || s.share(len(atRisk)) >= leastChange {
			after += forecast.Confirmed(s.try(t, atRisk)) - len(atRisk)
		}
		l.Stops = used == len(base) && !s.issues(t)
		l.Confirmed, l.Fatal = s.share(after), l.Stops || before > 0 && after == 0
	})
	losses = slices.DeleteFunc(losses, func(l Loss) bool { return !l.Fatal && s.share(before)-l.Confirmed < leastChange })
	slices.SortStableFunc(losses, func(a, b Loss) int { return cmp.Compare(a.Confirmed, b.Confirmed) })
	return losses
}

package pick

import (
	"slices"

	"regioncheck/internal/geo/approx"
)

const (
	// bestLink is the radius of a disc on a link that nobody can beat, as a share of that on good fibre: no detour, no
	// delay, and the 204 km/ms of real glass.
	bestLink = fibreSpeed / 204.0 / fibreStretch
	// searchedHomes is how many places are tried beside the verifiers' own.
	searchedHomes = 400
)

// A finding says whether some prover could survive a liar. It holds while all its members are usable if so, and while
// none is if not.
type finding struct {
	survives bool
	members  []*member
}

// canSurviveLiar reports whether the usable verifiers could confirm a prover somewhere with any one of them left out.
func (d *draft) canSurviveLiar() bool {
	f := d.currentFinding()
	if f == nil {
		f = d.seekSurvivor()
		d.findings[d.needs.anchors].Store(f)
	}
	return f.survives
}

// waived is the finding for a policy that lets a proof rest on one verifier.
var waived = finding{survives: true}

// currentFinding returns the last finding, or nil if that no longer holds.
func (d *draft) currentFinding() *finding {
	if d.needs.discs < 2 {
		return &waived
	}
	f := d.findings[d.needs.anchors].Load()
	if f == nil || slices.ContainsFunc(f.members, func(v *member) bool { return d.usable(v) != f.survives }) {
		return nil
	}
	return f
}

// seekSurvivor tries the best link at each verifier inside, and then around the region.
func (d *draft) seekSurvivor() *finding {
	var up, down []*member
	for _, v := range d.members {
		if d.usable(v) {
			up = append(up, v)
		} else {
			down = append(down, v)
		}
	}
	for _, v := range up {
		if v.depthKm > 0 {
			if proof := d.bestProof(v.at, up); proof != nil {
				return &finding{true, proof}
			}
		}
	}
	homes := d.newHomes()
	for range searchedHomes {
		if at, found := homes.next(); found {
			if proof := d.bestProof(at, up); proof != nil {
				return &finding{true, proof}
			}
		}
	}
	return &finding{false, down}
}

// bestProof returns verifiers that would hold every threat to a prover with the best link, or nil if some cannot be held.
func (d *draft) bestProof(prover approx.Vec, up []*member) (proof []*member) {
	holds := func(t threat, missing int) bool {
		for _, v := range up {
			if missing > 0 && t.slack(v, bestLink*d.reach*v.at.Km(prover)+v.errorKm) > 0 {
				if missing--; !slices.Contains(proof, v) {
					proof = append(proof, v)
				}
			}
		}
		return missing == 0
	}
	if !holds(threat{anchor: true}, d.needs.anchors) {
		return nil
	}
	for _, at := range d.border.AppendNearest(nil, prover, sectors) {
		if !holds(threat{at: at}, d.needs.discs) {
			return nil
		}
	}
	return proof
}

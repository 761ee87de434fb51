package admin

import (
	"context"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
)

// The coordinators that stay must take over from those that go, with only the replicas and verifiers that they hear.

// startsCoordinator reports whether the proposal counts on a coordinator that is not ready yet. What that will hear is not known.
func (v *view) startsCoordinator(p api.Proposal) bool {
	return slices.ContainsFunc(p.Run, func(spec api.NodeSpec) bool {
		return spec.Role == string(identity.Coordinator) &&
			!slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool { return c.Name == spec.Name && c.Ready })
	})
}

// cutOff reports whether one of Coordinators reaches a replica that stops, and no working one that stays.
func (v *view) cutOff(coordinator int, p api.Proposal) (cut bool) {
	for _, r := range v.after(p).Replicas {
		switch {
		case slices.Contains(v.unreached[coordinator], r.Name):
		case slices.Contains(p.Stop, r.Name):
			cut = true
		case r.Problem == "":
			return false
		}
	}
	return cut && len(v.unreached[coordinator]) > 0
}

// handover returns the cluster as it is heard by each ready coordinator that the proposal ends, and by each that stays.
func (v *view) handover(p api.Proposal) (going, staying []*view) {
	if v.startsCoordinator(p) {
		return nil, nil
	}
	for i, c := range v.Coordinators {
		switch theirs, _ := v.heardBy(i); {
		case !c.Ready:
		case slices.Contains(p.Stop, c.Name) || v.cutOff(i, p):
			going = append(going, theirs)
		default:
			staying = append(staying, theirs)
		}
	}
	return going, staying
}

// hearsAllOf reports whether v has every verifier in service that the other has.
func (v *view) hearsAllOf(other *view) bool {
	return !slices.ContainsFunc(other.serving, func(l api.ListingRecord) bool { return !slices.Contains(v.serving, l) })
}

// unmatched returns those of going that hear some verifier which each of staying does not.
func unmatched(going, staying []*view) []*view {
	return slices.DeleteFunc(going, func(gone *view) bool {
		return slices.ContainsFunc(staying, func(stays *view) bool { return stays.hearsAllOf(gone) })
	})
}

// coordinatorHarm says why the coordinators that a proposal leaves could not carry on, if they could not.
func (v *view) coordinatorHarm(p api.Proposal, anchors map[string][]string) string {
	going, staying := v.handover(p)
	stopsOne := slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool { return slices.Contains(p.Stop, c.Name) })
	if len(staying) == 0 && (stopsOne || len(going) > 0) && !v.startsCoordinator(p) {
		if slices.ContainsFunc(v.Coordinators, func(c api.CoordinatorStatus) bool { return c.Ready && !slices.Contains(p.Stop, c.Name) }) {
			return "no coordinator that stays reaches a replica that stays"
		}
		return "no coordinator would be ready"
	}
	unserved := func(v *view) []string { return slices.Concat(v.unsurrounded(), v.unanchored(anchors)) }
	for _, gone := range unmatched(going, staying) {
		lost := newly(unserved(gone), unserved(staying[0].after(p)))
		for _, stays := range staying[1:] {
			there := unserved(stays.after(p))
			lost = slices.DeleteFunc(lost, func(name string) bool { return !slices.Contains(there, name) })
		}
		if slices.Sort(lost); len(lost) > 0 {
			return "no coordinator that stays hears the verifiers that are needed for " + strings.Join(slices.Compact(lost), ", ")
		}
	}
	return ""
}

// handingOver weighs the shares that the coordinators which go can confirm against those of the one that stays and hears most.
func (s *service) handingOver(ctx context.Context, v *view, p api.Proposal) (impact api.Impact, err error) {
	impact = api.Impact{Nodes: p.Stop, Safe: true}
	going, staying := v.handover(p)
	if len(staying) == 0 {
		return impact, nil
	}
	best := slices.MaxFunc(staying, func(a, b *view) int { return len(a.serving) - len(b.serving) })
	for _, gone := range unmatched(going, staying) {
		if impact, err = s.withDrops(ctx, gone, best.after(p).serving, impact); err != nil || !impact.Safe {
			return qualified(impact, "with the verifiers that the other coordinators hear"), err
		}
	}
	return impact, nil
}

package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/base/glob"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/forecast"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo/metro"
	"regioncheck/internal/pki/identity"
)

// maxProposalBytes has room for thousands of nodes.
const maxProposalBytes = 4 << 20

func (s *service) impactOfStopping(r *web.Request) (any, error) {
	v, impact, err := s.impactOfNamed(r)
	if err != nil {
		return nil, err
	}
	return s.inFull(r.Context(), v, api.Proposal{Stop: impact.Nodes}, impact)
}

// impactOfNamed also returns the view that it went by.
func (s *service) impactOfNamed(r *web.Request) (v *view, impact api.Impact, err error) {
	if v, err = s.steadyLook(r.Context()); err != nil {
		return nil, impact, err
	}
	names, err := namedNodes(r, v.snapshot)
	if err == nil {
		impact, err = s.weighedImpact(r.Context(), v, api.Proposal{Stop: names})
	}
	return v, impact, err
}

func (s *service) impactOfProposal(r *web.Request) (any, error) {
	var proposal api.Proposal
	if err := r.Decode(&proposal, maxProposalBytes); err != nil {
		return nil, err
	}
	for _, spec := range proposal.Run {
		if err := enrol.CheckSpec(spec); err != nil {
			return nil, err
		}
	}
	v, err := s.steadyLook(r.Context())
	if err != nil {
		return nil, err
	}
	for _, name := range proposal.Stop {
		if _, known := enrol.Nodes.Get(v.snapshot, name); !known {
			return nil, api.Refuse(api.CodeNotFound, "there is no node %.80q", name)
		}
	}
	impact, err := s.weighedImpact(r.Context(), v, proposal)
	if err != nil {
		return nil, err
	}
	if harm := v.strandingHarm(proposal); harm != "" {
		impact.Reasons, impact.Safe = append(impact.Reasons, harm), false
	}
	return s.inFull(r.Context(), v, proposal, impact)
}

// inFull looks beyond a proposal's impact here and now, if that is safe.
func (s *service) inFull(ctx context.Context, v *view, p api.Proposal, impact api.Impact) (api.Impact, error) {
	impact, err := s.withOthers(ctx, v, p, impact)
	if err == nil && impact.Safe {
		impact, err = s.handingOver(ctx, v, p)
	}
	if err == nil && impact.Safe {
		impact, err = s.afterOutage(ctx, v, p)
	}
	return impact, err
}

// steadyLook refuses during a grace period. Then every verifier may look down, and nothing would seem to matter.
func (s *service) steadyLook(ctx context.Context) (*view, error) {
	v, err := s.look(ctx)
	if err != nil {
		return nil, err
	} else if !s.Roster.Ready() {
		return nil, web.Unavailable(roster.ErrGracePeriod.Error())
	}
	v.discountRotating()
	return v, nil
}

// namedNodes returns the nodes that the request's names and patterns match. Each must match one.
func namedNodes(r *web.Request, s *catalog.Snapshot) ([]string, error) {
	patterns := r.URL.Query()["node"]
	if len(patterns) == 0 {
		return nil, api.Refuse(api.CodeBadRequest, "name a node with ?node=NAME")
	}
	var all []string
	for name := range enrol.Nodes.All(s, "") {
		all = append(all, name)
	}
	names, idle := glob.Names(all, patterns...)
	if len(idle) > 0 {
		return nil, api.Refuse(api.CodeNotFound, "there is no node %.80q", idle[0])
	}
	return names, nil
}

// after returns the cluster as the proposal would leave it. Stopped replicas stay in it, to be counted as lost.
// Its coordinators are as they were.
func (v *view) after(p api.Proposal) *view {
	left := *v
	runs := func(name string) bool {
		return slices.ContainsFunc(p.Run, func(spec api.NodeSpec) bool { return spec.Name == name })
	}
	left.Replicas = slices.DeleteFunc(slices.Clone(v.Replicas), func(r api.ReplicaStatus) bool { return runs(r.Name) })
	left.serving = slices.DeleteFunc(slices.Clone(v.serving), func(l api.ListingRecord) bool { return runs(l.Verifier) })
	for _, spec := range p.Run {
		switch identity.Role(spec.Role) {
		case identity.Ledger:
			left.Replicas = append(left.Replicas, api.ReplicaStatus{Name: spec.Name})
		case identity.Verifier:
			left.serving = append(left.serving, v.relisted(spec))
		}
	}
	left.serving = slices.DeleteFunc(left.serving, func(l api.ListingRecord) bool { return slices.Contains(p.Stop, l.Verifier) })
	if len(p.Run) == 0 {
		return &left
	}
	return left.withMetros(enrol.UsualMetros(v.snapshot, p.Run...))
}

// withMetros returns the cluster once its verifiers in service are listed by the book.
func (v *view) withMetros(book metro.Book) *view {
	renamed := *v
	renamed.serving = slices.Clone(v.serving)
	for i := range renamed.serving {
		renamed.serving[i].Metro = book.Of(renamed.serving[i].Metro)
	}
	return &renamed
}

// relisted returns the listing that a verifier would have. It keeps its id only if it keeps its place.
func (v *view) relisted(spec api.NodeSpec) (l api.ListingRecord) {
	if i := slices.IndexFunc(v.listed, func(l api.ListingRecord) bool {
		return l.Verifier == spec.Name && l.Position == spec.Position && l.ErrorKm == spec.ErrorKm
	}); i >= 0 {
		l = v.listed[i]
	}
	l.Verifier, l.Metro, l.Position, l.ErrorKm = spec.Name, spec.Metro, spec.Position, spec.ErrorKm
	return l
}

// weighedImpact is impact, and the drops in the other regions' shares. For tenants that are held to countries, only a drop to nothing counts.
func (s *service) weighedImpact(ctx context.Context, v *view, p api.Proposal) (api.Impact, error) {
	left := v.after(p)
	impact, err := s.withDrops(ctx, v, left.serving, s.impact(ctx, v, p))
	if err != nil || endsService(impact) {
		return impact, err
	}
	for _, held := range v.heldTenants() {
		theirs, err := s.withDrops(ctx, held.view(v, nil), held.view(left, p.Run).serving, api.Impact{})
		if err != nil {
			return impact, err
		}
		for _, drop := range theirs.Drops {
			if confirmsNobody(drop) {
				drop.Region = held.qualify(drop.Region)
				addDrop(&impact, drop)
			}
		}
	}
	return impact, nil
}

func addDrop(impact *api.Impact, drop api.Drop) {
	impact.Drops = append(impact.Drops, drop)
	impact.Reasons = append(impact.Reasons, drop.String())
	impact.Safe = false
}

// withDrops adds the regions that would keep their service and lose much of their share, if only those verifiers served.
func (s *service) withDrops(ctx context.Context, v *view, after []api.ListingRecord, impact api.Impact) (api.Impact, error) {
	for _, r := range v.nearChange(v.serving, after, mostWeighed) {
		if slices.Contains(impact.Unsurrounded, r.name) || slices.Contains(impact.Unanchored, r.name) {
			continue
		}
		drop, err := s.drop(ctx, v, r, v.serving, after)
		if err != nil {
			return impact, err
		}
		if forecast.Matters(drop) {
			addDrop(&impact, drop)
		}
	}
	return impact, nil
}

// impact sets the cluster that a proposal would leave against the one that there is.
func (s *service) impact(ctx context.Context, v *view, p api.Proposal) api.Impact {
	impact, left, anchors := api.Impact{Nodes: p.Stop}, v.after(p), findAnchors(ctx, v.snapshot)
	impact.Unsurrounded, impact.Unanchored = s.newlyUnserved(ctx, v, left, anchors)
	for _, held := range v.heldTenants() {
		unsurrounded, unanchored := s.newlyUnserved(ctx, held.view(v, nil), held.view(left, p.Run), anchors)
		impact.Unsurrounded = held.add(impact.Unsurrounded, unsurrounded)
		impact.Unanchored = held.add(impact.Unanchored, unanchored)
	}
	if len(impact.Unsurrounded) > 0 {
		impact.Reasons = append(impact.Reasons, strings.Join(impact.Unsurrounded, ", ")+" would stop being surrounded"+left.shortage())
	}
	if len(impact.Unanchored) > 0 {
		impact.Reasons = append(impact.Reasons, strings.Join(impact.Unanchored, ", ")+" would have no verifier inside")
	}
	for _, harm := range []string{left.ledgerHarmOf(p), v.coordinatorHarm(p, anchors)} {
		if harm != "" {
			impact.Reasons = append(impact.Reasons, harm)
		}
	}
	impact.Safe = len(impact.Reasons) == 0
	return impact
}

// newlyUnserved returns the regions that one view can serve, and a later one cannot.
func (s *service) newlyUnserved(ctx context.Context, before, after *view, anchors map[string][]string) (unsurrounded, unanchored []string) {
	return newly(before.unsurrounded(), after.unsurrounded()), newly(before.unanchored(anchors), s.stillUnanchored(ctx, after, anchors))
}

// newly returns the names that are in after and not in before.
func newly(before, after []string) []string {
	slices.Sort(before)
	return slices.DeleteFunc(after, func(name string) bool {
		_, found := slices.BinarySearch(before, name)
		return found
	})
}

// ledgerHarmOf is ledgerHarm for a proposal. Each replica that is removed in turn leaves a smaller ledger for the next.
func (v *view) ledgerHarmOf(p api.Proposal) string {
	if !p.InTurn {
		return v.ledgerHarm(p.Stop)
	}
	left := *v
	for _, name := range p.Stop {
		if harm := left.ledgerHarm([]string{name}); harm != "" {
			return harm
		}
		left.Replicas = slices.DeleteFunc(slices.Clone(left.Replicas), func(r api.ReplicaStatus) bool { return r.Name == name })
	}
	return ""
}

// ledgerHarm says why the ledger cannot do without the stopped nodes, if it cannot.
func (v *view) ledgerHarm(stopped []string) string {
	var voters int
	var left []api.ReplicaStatus
	var touched bool
	for _, replica := range v.Replicas {
		if replica.Learner || replica.Outside {
			continue
		}
		voters++
		if slices.Contains(stopped, replica.Name) {
			touched = true
		} else if replica.Problem == "" {
			left = append(left, replica)
		}
	}
	majority := voters/2 + 1
	couldLead := func(a api.ReplicaStatus) bool {
		return len(slices.DeleteFunc(slices.Clone(left), func(b api.ReplicaStatus) bool {
			return slices.Contains(a.Unheard, b.Name) || slices.Contains(b.Unheard, a.Name)
		})) >= majority
	}
	switch {
	case touched && len(left) < majority:
		return fmt.Sprintf("%d of %d replicas would be working, and the ledger needs %d", len(left), voters, majority)
	case touched && !slices.ContainsFunc(left, couldLead):
		return fmt.Sprintf("the other replicas do not all hear each other, so none could reach the %d that the ledger needs", majority)
	}
	return ""
}

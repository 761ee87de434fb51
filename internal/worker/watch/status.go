package watch

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/state"
)

func (s *Service) getStatus(r *web.Request) (any, error) {
	query, err := r.Query("site", "state", "flagged")
	if err != nil {
		return nil, err
	}
	site, state, onlyFlagged := query.Get("site"), api.ServerState(query.Get("state")), query.Get("flagged")
	if state != "" && !slices.Contains(api.ServerStates, state) {
		return nil, api.Refuse(api.CodeBadRequest, "the state %.40q is not one of %v", state, api.ServerStates)
	}
	if !slices.Contains([]string{"", "true", "false"}, onlyFlagged) {
		return nil, api.Refuse(api.CodeBadRequest, "flagged is true or false")
	}
	status, err := s.status(r.Context(), r.Tenant)
	if err != nil {
		return nil, err
	}
	if site != "" {
		i := slices.IndexFunc(status.Sites, func(s api.SiteStatus) bool { return spelling.Same(s.Site, site) })
		if i < 0 {
			return nil, api.Refuse(api.CodeNotFound, "there is no site %.80q", site)
		}
		site = status.Sites[i].Site
	}
	status.Servers = slices.DeleteFunc(status.Servers, func(s api.ServerStatus) bool {
		return site != "" && s.Site != site || state != "" && s.State != state || onlyFlagged == "true" && !s.Flagged
	})
	return status, nil
}

func (s *Service) status(ctx context.Context, tenant string) (status *api.FleetStatus, err error) {
	err = s.follow(ctx, tenant, func(f *fold, _ ledger.Head) error {
		status = f.status()
		joinSites(status)
		return nil
	})
	return status, err
}

// standings returns how some enrolled servers stand now. Unlike their accounts, it compares them at once.
func (f *fold) standings(all []*server) []state.Standing {
	// Before version 2 steady time can go back. The fold then waits for it, and cannot tell how old a check is.
	waits := f.LatestMs > f.nowMs+mostAhead.Milliseconds()
	excuser := f.excuser
	if !waits {
		excuser = state.NewExcuser(excusesOf(f.snapshot, f.tenant, f.nowMs))
	}
	copies := make([]*state.Server, len(all))
	for i, s := range all {
		copies[i] = f.memory(s).Copy()
		f.pass(s, copies[i], f.nowMs, func(state.Stretch) {})
	}
	found := make([]state.Standing, len(all))
	for i, neighbours := range state.CompareAll(copies, excuser, f.nowMs) {
		copies[i].Neighbours = neighbours
		found[i] = copies[i].Standing(copies[i].AtMs, excuser.For(all[i].Region, all[i].Stamp))
		if waits && !found[i].Flagged() {
			found[i] = state.Standing{State: api.StateUnprovable, Cause: api.CauseOutage}
		}
	}
	return found
}

// status is of the servers as the fold has them. The snapshot may have later edits.
func (f *fold) status() *api.FleetStatus {
	all := slices.DeleteFunc(slices.Collect(maps.Values(f.enrolments)), func(s *server) bool { return s.unmarkedEndMs() != never })
	slices.SortFunc(all, func(a, b *server) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
	status := &api.FleetStatus{Tenant: f.tenant, At: f.calendar.date(f.nowMs), Seq: f.Seq, Tally: newTally(), Servers: make([]api.ServerStatus, len(all))}
	for _, o := range joinListed(outagesIn(f.record.Open, span{0, never}, f.tenant)) {
		status.Outages = append(status.Outages, o.shown(f.calendar))
	}
	for i, standing := range f.standings(all) {
		s, m := all[i], f.memory(all[i])
		status.Servers[i] = api.ServerStatus{
			Server: s.Server, State: standing.State, Cause: standing.Cause, Flagged: standing.Flagged(), Challenge: m.Last.Cited.Challenge,
			CheckedAt: f.calendar.date(m.Pace.CheckedMs), ConfirmedAt: f.calendar.date(m.Confirmation.AtMs), Address: m.Site.Address,
		}
		if i == 0 || s.Region != all[i-1].Region || s.Site != all[i-1].Site {
			status.Sites = append(status.Sites, api.SiteStatus{Site: s.Site, Region: s.Region, Position: s.Position, Tally: newTally()})
		}
		for _, tally := range []*api.Tally{&status.Tally, &status.Sites[len(status.Sites)-1].Tally} {
			if tally.States[standing.State]++; status.Servers[i].Flagged {
				tally.Flagged++
			}
		}
	}
	return status
}

func newTally() api.Tally {
	tally := api.Tally{States: map[api.ServerState]int{}}
	for _, state := range api.ServerStates {
		tally.States[state] = 0
	}
	return tally
}

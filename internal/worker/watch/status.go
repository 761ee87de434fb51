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
	// Taken before the reads, the time is never later than what they show.
	now := s.Ledger.Now()
	err = s.follow(ctx, tenant, func(f *fold, head ledger.Head) error {
		status = f.status(tenant, now, head)
		joinSites(status)
		return nil
	})
	return status, err
}

// status is of the servers as the fold has them. The snapshot may have later edits.
func (f *fold) status(tenant string, now ledger.Instant, head ledger.Head) *api.FleetStatus {
	nowMs := now.Ms
	all := slices.DeleteFunc(slices.Collect(maps.Values(f.enrolments)), func(s *server) bool { return s.unmarkedEndMs() != never })
	slices.SortFunc(all, func(a, b *server) int {
		return cmp.Or(cmp.Compare(a.Region, b.Region), cmp.Compare(a.Site, b.Site), cmp.Compare(a.Name, b.Name))
	})
	record := outagesOf(f.snapshot, tenant, nowMs)
	compared := compare(all, f.Memories, record, nowMs)
	status := &api.FleetStatus{
		Tenant: tenant, At: instant(nowMs), Seq: f.Seq, Tally: newTally(), Outages: record.open, Servers: make([]api.ServerStatus, len(all)),
	}
	for i, s := range all {
		m := new(*cmp.Or(f.Memories[s.Stamp], &memory{}))
		checkedMs := m.CheckedMs
		s := f.redate(s, m, now, head)
		m.takePauses(s, record, nowMs)
		for _, b := range f.borders[s.Region].since(m.SettledMs) {
			m.under(s, b, max(b.fromMs, m.SettledMs))
		}
		state, cause := stateOf(s, m, &circumstances{nowMs, record.knownMs, record.in(s.Region), compared.usual[m.site(s)], compared.shared[s.Stamp]})
		status.Servers[i] = api.ServerStatus{
			Server: s.Server, State: state, Cause: cause, Flagged: flagged(state, cause),
			Challenge: m.Challenge, CheckedAt: instant(checkedMs), ConfirmedAt: instant(m.ConfirmedMs),
			Address: m.Address,
		}
		if i == 0 || s.Region != all[i-1].Region || s.Site != all[i-1].Site {
			status.Sites = append(status.Sites, api.SiteStatus{Site: s.Site, Region: s.Region, Position: s.Position, Tally: newTally()})
		}
		for _, tally := range []*api.Tally{&status.Tally, &status.Sites[len(status.Sites)-1].Tally} {
			if tally.States[state]++; status.Servers[i].Flagged {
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

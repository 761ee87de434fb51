package watch

import (
	"cmp"
	"context"
	"hash/maphash"
	"maps"
	"slices"
	"sync"
	"time"
	"unique"

	"regioncheck/api"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/spelling"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/state"
)

const (
	// A large fleet's census is taken again after censusEach for each server, which costs about a tenth of a core whatever its size.
	// The last one answers questions for up to censusLate longer.
	censusEach = 30 * time.Microsecond
	censusLate = 20 * time.Second
	// Any other fleet's is taken so often in its shortest interval, for the feed, and afresh for each question.
	censusesInInterval = 10
)

// A census is how all of a tenant's servers stood at one moment. It never changes, so it is read without the follower's turn.
type census struct {
	// summary has all but the servers.
	summary api.FleetStatus
	// bySite has the servers of each of the summary's Sites, by name.
	bySite [][]counted
	sites  []*site
	size   int
	// It was taken at atMs, and the next is due at dueMs.
	atMs, dueMs int64
	calendar    *calendar
}

// counted is one server in a census.
type counted struct {
	*server
	standing unique.Handle[state.Standing]
	// record is that of its memory, or nil.
	record []byte
}

// A site has the servers that are promised to one region at one site, however they spell it, by name.
type site struct {
	region, name string
	position     api.Point
	servers      []*server
	// stampHashes has one for each server. Going through them is far quicker than through the servers, which are all over the heap.
	stampHashes []uint32
	// byLabel is made when a label is first asked for.
	byLabel  map[string][]int32
	indexing sync.Once
}

var stampSeed = maphash.MakeSeed()

func stampHash(stamp string) uint32 { return uint32(maphash.String(stampSeed, stamp)) }

// namesOf returns the names of the servers that had some stamps, and perhaps of a few others.
func (c *census) namesOf(stamps map[string]bool) (names []string) {
	wanted := make(map[uint32]bool, len(stamps))
	for stamp := range stamps {
		wanted[stampHash(stamp)] = true
	}
	for _, at := range c.sites {
		for i, hash := range at.stampHashes {
			if wanted[hash] {
				names = append(names, at.servers[i].Name)
			}
		}
	}
	return names
}

func bySiteName(a, b *site) int {
	return cmp.Or(cmp.Compare(a.region, b.region), cmp.Compare(a.name, b.name))
}

// isLarge reports whether a fleet is too large to go through for each question.
func (s *Service) isLarge(servers int) bool { return servers > s.largeFleet }

// censusOf returns a census that has every verdict saved before the call or, for a large fleet, a recent one.
func (s *Service) censusOf(ctx context.Context, tenant string) (taken *census, err error) {
	f := s.follower(tenant)
	if taken = s.recentCensus(f); taken != nil {
		return taken, nil
	}
	err = s.follow(ctx, tenant, func(folded *fold, _ ledger.Head) error {
		if taken = s.recentCensus(f); taken == nil { // Whoever had the turn may have taken one.
			taken = s.takeCensus(f, folded)
		}
		return nil
	})
	return taken, err
}

func (s *Service) recentCensus(f *follower) *census {
	last := f.census.Load()
	if last == nil || s.Catalog.SteadyMs() > last.dueMs+censusLate.Milliseconds() || last.calendar.LastEpoch() != s.Catalog.Snapshot().Timeline().LastEpoch() {
		return nil
	}
	return last
}

// takeCensus also keeps that of a large fleet.
func (s *Service) takeCensus(f *follower, folded *fold) *census {
	taken := folded.census()
	if s.isLarge(taken.size) {
		taken.dueMs = taken.atMs + (time.Duration(taken.size) * censusEach).Milliseconds()
		f.census.Store(taken)
	} else {
		taken.dueMs = taken.atMs + folded.compareEveryMs/censusesInInterval
		f.census.Store(nil)
	}
	return taken
}

// census is of the servers as the fold has them. The snapshot may have later edits.
func (f *fold) census() *census {
	if f.sites == nil {
		f.sites = sitesOf(f.enrolments)
	}
	all := make([]*server, 0, len(f.enrolments))
	for _, each := range f.sites {
		all = append(all, each.servers...)
	}
	c := &census{sites: f.sites, size: len(all), atMs: f.nowMs, calendar: f.calendar}
	c.summary = api.FleetStatus{Tenant: f.tenant, At: f.calendar.date(f.nowMs), Seq: f.Seq, Tally: newTally()}
	for _, o := range joinListed(outagesIn(f.record.Open, span{0, never}, f.tenant)) {
		c.summary.Outages = append(c.summary.Outages, o.shown(f.calendar))
	}
	rest := f.standings(all)
	for _, each := range f.sites {
		c.add(each, rest[:len(each.servers)])
		rest = rest[len(each.servers):]
	}
	return c
}

// standings returns how some enrolled servers stand now. Unlike their accounts, it compares them at once.
func (f *fold) standings(all []*server) []counted {
	// Before version 2 steady time can go back. The fold then waits for it, and cannot tell how old a check is.
	waits := f.LatestMs > f.nowMs+mostAhead.Milliseconds()
	now := *f
	if !waits {
		now.outages = state.NewOutageIndex(outageRecordOf(f.snapshot, f.tenant, f.nowMs))
	}
	movedOn := func(own *fold, s *server) *state.Server {
		m := own.peek(s)
		own.pass(s, m, f.nowMs, nil)
		return m
	}
	samples := make([]state.Sample, len(all))
	now.sweep(all, func(own *fold, i int) { samples[i] = movedOn(own, all[i]).Sample(own.outagesOf(all[i]), f.nowMs) })
	neighbours := state.Compare(samples)
	found := make([]counted, len(all))
	count := func(own *fold, i int, m *state.Server) {
		m.Neighbours = neighbours.Of(i)
		standing := m.Standing(m.AtMs, own.outagesOf(all[i]))
		if waits && !standing.Flagged() {
			standing = state.Standing{State: api.StateUnprovable, Cause: api.CauseOutage}
		}
		found[i] = counted{all[i], unique.Make(standing), own.Memories.Record(all[i].Stamp)}
	}
	now.sweep(all, func(own *fold, i int) {
		if m := movedOn(own, all[i]); !m.HasRejectionToJudge() {
			count(own, i, m)
		}
	})
	for i, s := range all { // The rest may need reads of the ledger.
		if found[i].server == nil {
			m := movedOn(&now, s)
			f.judge.lend(m)
			count(&now, i, m)
		}
	}
	return found
}

func (c *census) add(at *site, servers []counted) {
	tally := newTally()
	for _, s := range servers {
		standing := s.standing.Value()
		tally.States[standing.State]++
		if standing.Flagged() {
			tally.Flagged++
		}
		if standing.State == api.StateConfirmed && s.Data != "" {
			c.summary.ProvedData++
		}
	}
	for in, count := range tally.States {
		c.summary.States[in] += count
	}
	c.summary.Flagged += tally.Flagged
	c.summary.Sites = append(c.summary.Sites, api.SiteStatus{Site: at.name, Region: at.region, Position: at.position, Tally: tally})
	c.bySite = append(c.bySite, servers)
}

func newTally() api.Tally {
	tally := api.Tally{States: map[api.ServerState]int{}}
	for _, state := range api.ServerStates {
		tally.States[state] = 0
	}
	return tally
}

func (s counted) memory() (m state.Server) {
	if s.record != nil {
		compact.MustDecode(s.record, &m)
	}
	return m
}

// shown is a server's row in a status, which spells its site as most servers do.
func (c *census) shown(s counted, site string) api.ServerStatus {
	m, standing := s.memory(), s.standing.Value()
	row := api.ServerStatus{
		Server: s.Server, State: standing.State, Cause: standing.Cause, Flagged: standing.Flagged(), Challenge: m.Last.Cited.Challenge,
		CheckedAt: c.calendar.date(m.Pace.CheckedMs), ConfirmedAt: c.calendar.date(m.Confirmation.AtMs), Address: m.Site.Address,
	}
	row.Site = site
	return row
}

// sitesOf returns the sites of some enrolments in order. Each has its usual spelling, and the position of its first server.
func sitesOf(enrolments map[string]*server) (joined []*site) {
	typed := map[[2]string]*site{}
	for _, s := range enrolments {
		if s.unmarkedEndMs() != never {
			continue
		}
		at := typed[[2]string{s.Region, s.Site}]
		if at == nil {
			at = &site{region: s.Region, name: s.Site}
			typed[[2]string{s.Region, s.Site}] = at
		}
		at.servers = append(at.servers, s)
	}
	byName := func(a, b *server) int { return cmp.Compare(a.Name, b.Name) }
	all := slices.SortedFunc(maps.Values(typed), bySiteName)
	usual := spelling.UsualOf(func(yield func(string, int) bool) {
		for _, each := range all {
			if !yield(each.name, len(each.servers)) {
				return
			}
		}
	})
	parallel.Each(all, func(i int, _ **site) {
		all[i].name = usual.Of(all[i].name)
		all[i].position = slices.MinFunc(all[i].servers, byName).Position
	})
	slices.SortStableFunc(all, bySiteName)
	for _, each := range all {
		if last := len(joined) - 1; last >= 0 && bySiteName(joined[last], each) == 0 {
			joined[last].servers = append(joined[last].servers, each.servers...)
		} else {
			joined = append(joined, each)
		}
	}
	parallel.Each(joined, func(i int, _ **site) {
		at := joined[i]
		slices.SortFunc(at.servers, byName)
		at.stampHashes = make([]uint32, len(at.servers))
		for j, s := range at.servers {
			at.stampHashes[j] = stampHash(s.Stamp)
		}
	})
	return joined
}

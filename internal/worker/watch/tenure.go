package watch

// This file says which verdicts are a label's. Former versions have no index by label, and a fleet that is edited daily has more of them
// than one request can read. So what a search has found is kept for the export's next page, or for its repeat if it ran out of time.

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/steady"
	"regioncheck/internal/worker/watch/state"
)

// A tenure has the verdicts with one context, in a range of numbers, and those from before it that a statement can count in its time.
type tenure struct {
	context, region string
	after, upTo     uint64
	start           tenureStart
	// ended is the edit that ended it, if one has.
	ended mark
}

// A tenureStart says which earlier verdicts can count. Its times are steady.
type tenureStart struct {
	// The server then had intervalMs, which was last shortened at shortenedMs.
	atMs, intervalMs, shortenedMs int64
}

// follows reports whether it comes within two intervals of a verdict, or before it. A version of release 0.2.0 has no known start.
func (s tenureStart) follows(c *check, intervalMs int64) bool {
	return s.atMs != 0 && s.atMs <= c.atMs+state.Patience*intervalMs
}

// tenure has the verdicts that were saved in a version's time. An enrolment's last version also has those that come late.
func (s *server) tenure() tenure {
	t := tenure{context: s.context(), region: s.Region, after: s.Began.Seq, upTo: s.Ended.Seq, ended: s.Ended}
	t.start = tenureStart{s.Began.AtMs, s.Interval().Milliseconds(), s.ShortenedMs}
	if s.Ended.Number == 0 || s.UntilMs != 0 {
		t.upTo = math.MaxUint64
	}
	return t
}

func (t tenure) spans(seq uint64) bool { return t.after < seq && seq <= t.upTo }

// has reports whether a verdict of its server's name is in it. Of an earlier enrolment only a REJECTED can count. That counts by the
// interval that the server had then. It is always looked up for an earlier enrolment, which may be another customer's machine.
func (t tenure) has(c *check, intervalAt func(*check) (ms int64, _ error)) (bool, error) {
	own := c.context == t.context
	switch {
	case own && c.seq > t.after:
		return t.spans(c.seq), nil
	case t.ended.Number != 0 && c.seq > t.ended.Seq, !own && (!c.rejected || c.region != t.region):
		return false, nil
	case own && t.start.follows(c, t.start.intervalMs), t.start.follows(c, api.MinInterval.Milliseconds()):
		return true, nil
	case !c.rejected, own && t.start.shortenedMs < c.atMs-lateMs, !t.start.follows(c, api.MaxInterval.Milliseconds()):
		return false, nil
	}
	intervalMs, err := intervalAt(c)
	return err == nil && t.start.follows(c, intervalMs), err
}

// mayLackTheEndOf reports whether a verdict is a REJECTED from before it, and it does not have all that came between.
func (t tenure) mayLackTheEndOf(c *check) bool {
	return c.rejected && c.seq < t.after && (c.context != t.context || !t.start.follows(c, t.start.intervalMs))
}

// tenures are by the server's name.
type tenures map[string][]tenure

// add takes in a version if it has a label. It changes no list that a clone shares.
func (all tenures) add(version *server, label string) {
	if !version.hasLabel(label) {
		return
	}
	own, next := all[version.Name], version.tenure()
	if last := len(own) - 1; last >= 0 && own[last].context == next.context && own[last].upTo == next.after {
		next.after, next.start = own[last].after, own[last].start
		own = own[:last]
	}
	all[version.Name] = append(slices.Clip(own), next)
}

// since returns a clone without the servers that had lost the label by a steady time.
func (all tenures) since(ms int64) tenures {
	later := maps.Clone(all)
	maps.DeleteFunc(later, func(_ string, own []tenure) bool {
		return !slices.ContainsFunc(own, func(t tenure) bool { return t.ended.Number == 0 || t.ended.AtMs >= ms })
	})
	return later
}

// bytes is about how many they take.
func (all tenures) bytes() (sum int) {
	const inName, inTenure = 80, 176
	for name, own := range all {
		sum += inName + len(name) + inTenure*len(own)
	}
	return sum
}

func (all tenures) have(c *check, past *pastOf) (bool, error) {
	for _, t := range all[c.subject] {
		has, err := t.has(c, past.intervalAt)
		if has && t.mayLackTheEndOf(c) {
			has, err = past.outlasts(c, t.after)
		}
		if has || err != nil {
			return has, err
		}
	}
	return false, nil
}

// eachFormerNamed visits a name's former versions, the oldest first.
func (s *Service) eachFormerNamed(ctx context.Context, tenant, name string, visit func(*server)) error {
	if err := s.index(ctx, tenant); err != nil {
		return err
	}
	return formerByName.Each(ctx, s.Catalog, tenant, entry.SubjectHash(tenant, name), func(_ string, former *server) { visit(former) })
}

// A check is what tenures go by of a verdict. Its time is steady.
type check struct {
	subject, context, region string
	seq                      uint64
	atMs, dateMs             int64
	border                   state.Hash
	rejected                 bool
}

// checkOf returns nil for a verdict that is redacted, or is of no watched server.
func checkOf(saved ledger.Saved, timeline steady.Timeline) (c *check, _ error) {
	if verdict.Redacted(saved) != nil {
		return c, nil
	}
	rec, err := verdict.Decode(saved)
	if err != nil || !strings.HasPrefix(rec.Challenge.Context, api.ServerContext) {
		return c, err
	}
	return &check{
		subject: rec.Challenge.Subject, context: strings.TrimSuffix(rec.Challenge.Context, followUpSuffix), region: rec.Challenge.Region,
		seq: saved.Seq, atMs: timeline.SteadyOf(saved.Tenant, saved.Seq, saved.TimeMs), rejected: rec.Judgement.Outcome == api.Rejected,
		dateMs: saved.TimeMs, border: rec.Challenge.RegionHash,
	}, nil
}

// HasLabel reports whether a verdict is of a server that had a label then, or got it while the verdict could count.
func (s *Service) HasLabel(ctx context.Context, saved ledger.Saved, label string) (bool, error) {
	snapshot, err := s.syncWhole(ctx, saved.Tenant)
	if err != nil {
		return false, err
	}
	c, err := checkOf(saved, snapshot.Timeline())
	if c == nil {
		return false, err
	}
	current, enrolled := servers.Get(snapshot, scoped(saved.Tenant, c.subject))
	if enrolled && current.context() == c.context && current.tenure().spans(c.seq) {
		return current.hasLabel(label), nil
	}
	all := tenures{}
	if err := s.eachFormerNamed(ctx, saved.Tenant, c.subject, func(former *server) { all.add(former, label) }); err != nil {
		return false, err
	}
	if enrolled {
		all.add(current, label)
	}
	return all.have(c, s.pastOf(ctx, snapshot, saved.Tenant, all))
}

// Labelled returns the names of the servers that have had a label since a date, and HasLabel for the verdicts saved from then until the call.
func (s *Service) Labelled(ctx context.Context, tenant, label string, fromMs int64) (names []string, keeps func(ledger.Saved) (bool, error), _ error) {
	snapshot, err := s.syncWhole(ctx, tenant)
	if err != nil {
		return nil, nil, err
	}
	timeline := snapshot.Timeline()
	sinceMs := calendarOf(timeline).steadyRange(fromMs).FromMs - lateMs - clockSlack.Milliseconds()
	all, err := s.formerTenures(ctx, tenureSearch{tenant, label}, max(sinceMs, 0))
	if err != nil {
		return nil, nil, err
	}
	for _, current := range servers.All(snapshot, scoped(tenant, "")) {
		all.add(current, label)
	}
	past := s.pastOf(ctx, snapshot, tenant, all)
	return slices.Collect(maps.Keys(all)), func(saved ledger.Saved) (bool, error) {
		c, err := checkOf(saved, timeline)
		if c == nil {
			return false, err
		}
		return all.have(c, past)
	}, nil
}

// A tenureSearch is for the former versions with a label.
type tenureSearch struct{ tenant, label string }

// pastTenures has what it found from one id until just before another, as of a revision. Only an erasure or a recovery changes
// those versions, and an erased server's verdicts are redacted.
type pastTenures struct {
	found          tenures
	first, reached string
	revision       uint64
}

// formerTenures has at least those that ended at a steady time or later.
func (s *Service) formerTenures(ctx context.Context, search tenureSearch, sinceMs int64) (tenures, error) {
	if err := s.migrateFormer(ctx, search.tenant); err != nil {
		return nil, err
	}
	first := formerID(search.tenant, sinceMs, "")
	past, known := s.tenures.Take(search)
	if !known || first < past.first || first > past.reached || s.Catalog.RecoveredSince(past.revision) {
		past = &pastTenures{tenures{}, first, first, s.Catalog.Snapshot().Revision()}
	}
	defer func() { s.tenures.Put(search, past, past.found.bytes()) }()
	if settled := formerID(search.tenant, s.formerSettledMs(search.tenant), ""); past.reached < settled {
		if err := formerServers.Each(ctx, s.Catalog, past.reached, settled, func(id string, former *server) {
			past.found.add(former, search.label)
			past.reached = id + "\x00"
		}); err != nil {
			return nil, err
		}
	}
	all := past.found.since(sinceMs)
	return all, formerServers.Each(ctx, s.Catalog, past.reached, scoped(search.tenant, ledger.LastKey), func(_ string, former *server) { all.add(former, search.label) })
}

package watch

// This file says which verdicts are a label's. Former versions have no index by label, and a fleet that is edited daily has more of them
// than one request can read. So what a search has found is kept for the export's next page, or for its repeat if it ran out of time.

import (
	"context"
	"maps"
	"math"
	"slices"
	"strings"
	"time"

	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
)

// tenuresKept is for how long that is.
const tenuresKept = 5 * time.Minute

// A tenure has the verdicts with one context, in a range of numbers.
type tenure struct {
	context     string
	after, upTo uint64
}

// tenure has the verdicts that were saved in a version's time. An enrolment's last version also has those that come late.
func (s *server) tenure() tenure {
	if s.Ended.Number == 0 || s.UntilMs != 0 {
		return tenure{s.context(), s.Began.Seq, math.MaxUint64}
	}
	return tenure{s.context(), s.Began.Seq, s.Ended.Seq}
}

func (t tenure) spans(seq uint64) bool { return t.after < seq && seq <= t.upTo }

// tenures are by the server's name.
type tenures map[string][]tenure

// add takes in a version if it has a label. It changes no list that a clone shares.
func (all tenures) add(version *server, label string) {
	if !version.hasLabel(label) {
		return
	}
	own, next := all[version.Name], version.tenure()
	if last := len(own) - 1; last >= 0 && own[last].context == next.context && own[last].upTo == next.after {
		own, next.after = own[:last], own[last].after
	}
	all[version.Name] = append(slices.Clip(own), next)
}

// checksOf returns the subject of a verdict, and a test of whether a tenure of that name has it. A redacted one has no subject.
func checksOf(saved ledger.Saved) (subject string, isIn func(tenure) bool, _ error) {
	if verdict.Redacted(saved) != nil {
		return "", nil, nil
	}
	rec, err := verdict.Decode(saved)
	if err != nil {
		return "", nil, err
	}
	asked := strings.TrimSuffix(rec.Challenge.Context, followUpSuffix)
	return rec.Challenge.Subject, func(t tenure) bool { return t.spans(saved.Seq) && t.context == asked }, nil
}

// HasLabel reports whether a verdict is of a server that had a label then.
func (s *Service) HasLabel(ctx context.Context, saved ledger.Saved, label string) (has bool, _ error) {
	subject, isIn, err := checksOf(saved)
	if err != nil || subject == "" {
		return false, err
	}
	snapshot, err := s.syncWhole(ctx, saved.Tenant)
	if err != nil {
		return false, err
	}
	if current, enrolled := servers.Get(snapshot, scoped(saved.Tenant, subject)); enrolled && isIn(current.tenure()) {
		return current.hasLabel(label), nil
	}
	if err := s.index(ctx, saved.Tenant); err != nil {
		return false, err
	}
	err = formerByName.Each(ctx, s.Catalog, saved.Tenant, entry.SubjectHash(saved.Tenant, subject), func(_ string, former *server) {
		has = has || isIn(former.tenure()) && former.hasLabel(label)
	})
	return has, err
}

// Labelled returns the names of the servers that have had a label since a date, and HasLabel for the verdicts saved from then until the call.
func (s *Service) Labelled(ctx context.Context, tenant, label string, fromMs int64) (names []string, keeps func(ledger.Saved) (bool, error), _ error) {
	snapshot, err := s.syncWhole(ctx, tenant)
	if err != nil {
		return nil, nil, err
	}
	sinceMs := calendarOf(snapshot.Timeline()).steadyRange(fromMs).FromMs - lateMs - clockSlack.Milliseconds()
	all, err := s.formerTenures(ctx, tenureSearch{tenant, label, max(sinceMs, 0)})
	if err != nil {
		return nil, nil, err
	}
	for _, current := range servers.All(snapshot, scoped(tenant, "")) {
		all.add(current, label)
	}
	return slices.Collect(maps.Keys(all)), func(saved ledger.Saved) (bool, error) {
		subject, isIn, err := checksOf(saved)
		return slices.ContainsFunc(all[subject], isIn), err
	}, nil
}

// A tenureSearch is for the former versions with a label that ended at a steady time or later.
type tenureSearch struct {
	tenant, label string
	sinceMs       int64
}

// pastTenures has what it found before an id, as of a revision. Only an erasure or a recovery changes those versions, and an erased
// server's verdicts are redacted.
type pastTenures struct {
	found    tenures
	reached  string
	revision uint64
}

func (s *Service) formerTenures(ctx context.Context, search tenureSearch) (tenures, error) {
	if err := s.migrateFormer(ctx, search.tenant); err != nil {
		return nil, err
	}
	past := &pastTenures{tenures{}, formerID(search.tenant, search.sinceMs, ""), s.Catalog.Snapshot().Revision()}
	if known, repeated := s.tenures.LoadAndDelete(search); repeated && !s.Catalog.RecoveredSince(known.(*pastTenures).revision) {
		*past = *known.(*pastTenures)
	}
	defer func() {
		s.tenures.Store(search, past)
		time.AfterFunc(tenuresKept, func() { s.tenures.CompareAndDelete(search, past) })
	}()
	if settled := formerID(search.tenant, s.formerSettledMs(search.tenant), ""); past.reached < settled {
		if err := formerServers.Each(ctx, s.Catalog, past.reached, settled, func(id string, former *server) {
			past.found.add(former, search.label)
			past.reached = id + "\x00"
		}); err != nil {
			return nil, err
		}
	}
	all := maps.Clone(past.found)
	return all, formerServers.Each(ctx, s.Catalog, past.reached, scoped(search.tenant, ledger.LastKey), func(_ string, former *server) { all.add(former, search.label) })
}

package watch

// This file finds out whether a REJECTED still counted when its server got a label.

import (
	"context"
	"slices"
	"sync"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/worker/watch/state"
)

// pastOf reads the past of some tenures' servers, for one request. It is safe for concurrent use.
type pastOf struct {
	versionsOf func(name string) ([]formerTerms, error)
	// confirmed returns a server's confirmations after a REJECTED, up to a number.
	confirmed func(rejected *check, upTo uint64) (confirmations, error)
	found     sync.Map // of confirmations, by confirmationsID
}

func (s *Service) pastOf(ctx context.Context, snapshot *catalog.Snapshot, tenant string, of tenures) *pastOf {
	past := &pastOf{versionsOf: s.formerVersions(ctx, tenant, of)}
	past.confirmed = func(rejected *check, upTo uint64) (confirmations, error) {
		versions, err := past.versionsOf(rejected.subject)
		if err != nil {
			return confirmations{}, err
		}
		return s.confirmationsAfter(ctx, snapshot, tenant, rejected, upTo, versions)
	}
	return past
}

// formerTerms are those of a former version, which had the verdicts in a range of numbers.
type formerTerms struct {
	after, upTo              uint64
	intervalMs               int64
	stamp, key, region, data string
}

func formerTermsOf(former *server) formerTerms {
	return formerTerms{former.Began.Seq, former.Ended.Seq, former.Interval().Milliseconds(), former.Stamp, former.Key, former.Region, former.Data}
}

// had reports whether a verdict of its name was its own, and in force but for its border. A host can ask for any other with that name.
func (v formerTerms) had(seq uint64, rec *record.Record) bool {
	then := server{Stamp: v.stamp}
	then.Name, then.Key, then.Region, then.Data = rec.Challenge.Subject, v.key, v.region, v.data
	return v.after < seq && seq <= v.upTo && then.owns(rec) && askedOf(&then, rec).Data == v.data
}

// formerVersions returns a function that reads a name's once. The index can lack a whole list of versions, so those are read once for all names.
func (s *Service) formerVersions(ctx context.Context, tenant string, of tenures) func(name string) ([]formerTerms, error) {
	unindexed := map[string][]formerTerms{}
	readUnindexed := sync.OnceValues(func() (cursor string, err error) {
		if err := s.index(ctx, tenant); err != nil {
			return "", err
		}
		if cursor, err = formerByName.Cursor(ctx, s.Catalog, tenant); err != nil {
			return "", err
		}
		return cursor, formerServers.Each(ctx, s.Catalog, cursor, scoped(tenant, ledger.LastKey), func(_ string, former *server) {
			if of[former.Name] != nil {
				unindexed[former.Name] = append(unindexed[former.Name], formerTermsOf(former))
			}
		})
	})
	var byName sync.Map // name to a function that reads its versions once
	return func(name string) ([]formerTerms, error) {
		read, _ := byName.LoadOrStore(name, sync.OnceValues(func() (all []formerTerms, _ error) {
			cursor, err := readUnindexed()
			if err != nil {
				return nil, err
			}
			err = formerByName.EachBefore(ctx, s.Catalog, tenant, entry.SubjectHash(tenant, name), cursor, func(_ string, former *server) {
				all = append(all, formerTermsOf(former))
			})
			return append(all, unindexed[name]...), err
		}))
		return read.(func() ([]formerTerms, error))()
	}
}

// intervalAt finds the interval of the former version under which a verdict was saved.
func (p *pastOf) intervalAt(c *check) (ms int64, _ error) {
	all, err := p.versionsOf(c.subject)
	for _, each := range all {
		if each.after < c.seq {
			ms = each.intervalMs
		}
	}
	return ms, err
}

// confirmations has the number of a server's last under each border, among its verdicts after a number.
type confirmations struct {
	after uint64
	last  map[state.Hash]uint64
}

type confirmationsID struct {
	subject, region string
	upTo            uint64
}

// outlasts reports whether a REJECTED may still have counted after a number. An export must not have one that a CONFIRMED had
// ended, unless it has that too. It would show time outside that no statement signs.
func (p *pastOf) outlasts(rejected *check, upTo uint64) (bool, error) {
	id := confirmationsID{rejected.subject, rejected.region, upTo}
	known, found := p.found.Load(id)
	if !found || known.(confirmations).after > rejected.seq {
		read, err := p.confirmed(rejected, upTo)
		if err != nil {
			return false, err
		}
		known = read
		p.found.Store(id, read)
	}
	return known.(confirmations).last[rejected.border] < rejected.seq, nil
}

// confirmationsAfter has only those that the fold has surely taken as in force. Any other may have ended nothing, and the
// export would then hide time outside.
func (s *Service) confirmationsAfter(ctx context.Context, snapshot *catalog.Snapshot, tenant string, rejected *check, upTo uint64, versions []formerTerms) (confirmations, error) {
	found, slackMs := confirmations{rejected.seq, map[state.Hash]uint64{}}, clockSlack.Milliseconds()
	drawn, err := s.bordersOf(ctx, snapshot, tenant, rejected.region, rejected.atMs, s.Catalog.SteadyMs())
	if err != nil {
		return found, err
	}
	query := ledger.Query{
		Tenant: tenant, Subject: rejected.subject, After: rejected.seq, ToMs: rejected.dateMs + state.Patience*api.MaxInterval.Milliseconds() + slackMs,
	}
	return found, s.read(ctx, query, func(saved ledger.Saved, rec *record.Record) (more bool, _ error) {
		if saved.Seq > upTo || rec == nil || rec.Judgement.Outcome != api.Confirmed || isFollowUp(rec) {
			return saved.Seq < upTo, nil
		}
		enrolled := slices.ContainsFunc(versions, func(v formerTerms) bool { return v.had(saved.Seq, rec) })
		atMs := snapshot.Timeline().SteadyOf(tenant, saved.Seq, saved.TimeMs)
		since := drawn.since(atMs)
		stayed := len(since) == 1 || since[1].fromMs > atMs+slackMs
		if enrolled && rec.Challenge.Region == rejected.region && since[0].Hash == rec.Challenge.RegionHash && stayed {
			found.last[since[0].Hash] = saved.Seq
		}
		return saved.Seq < upTo, nil
	})
}

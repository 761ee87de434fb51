package watch

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/worker/watch/state"
)

// reportTime keeps an answer from a busy ledger within the request's time.
const reportTime = 4 * time.Second

func (s *Service) getReport(r *web.Request) (any, error) {
	query, err := r.Query("from", "to")
	if err != nil {
		return nil, err
	}
	fromMs, toMs, err := periodOf(query, s.Ledger.NowMs())
	if err != nil {
		return nil, err
	}
	return s.report(r.Context(), r.Tenant, fromMs, toMs)
}

// tallied is an enrolment's row while its verdicts are counted.
type tallied struct {
	server *server
	api.ServerReport
	// earlier are the commitments that it had before its last version, in order.
	earlier []commitmentUntil
}

// commitmentUntil is a commitment that was enrolled up to a verdict.
type commitmentUntil struct {
	data string
	seq  uint64
}

// report covers the period, or as much of its start as one answer may read.
func (s *Service) report(ctx context.Context, tenant string, fromMs, toMs int64) (*api.FleetReport, error) {
	snapshot, err := s.syncWhole(ctx, tenant)
	if err != nil {
		return nil, err
	}
	if count := servers.Count(snapshot, scoped(tenant, "")); count > api.MaxListedServers {
		return nil, api.Refuse(api.CodeTooLarge, "a report covers at most %d servers, and the tenant has %d: take a statement for each label", api.MaxListedServers, count)
	}
	days := calendarOf(snapshot.Timeline())
	former, earlier, endMs, err := s.formerIn(ctx, snapshot, tenant, days, fromMs, toMs)
	if err != nil {
		return nil, err
	}
	report := &api.FleetReport{Tenant: tenant, From: instant(fromMs), More: endMs < toMs}
	rows, drawn, toMs := map[string]*tallied{}, map[string]borders{}, endMs
	// One that has ended since the snapshot is in both.
	for _, enrolled := range append(slices.Collect(maps.Values(serversOf(snapshot, tenant))), former...) {
		rows[enrolled.context()] = &tallied{enrolled, api.ServerReport{
			Server: enrolled.Server, Enrolment: enrolled.Stamp, From: instant(max(fromMs, enrolled.SinceMs)),
		}, earlier[enrolled.Stamp]}
		if _, known := drawn[enrolled.Region]; !known {
			if drawn[enrolled.Region], err = s.bordersOf(ctx, snapshot, tenant, enrolled.Region, days.steadyRange(fromMs).FromMs, s.Catalog.SteadyMs()); err != nil {
				return nil, err
			}
		}
	}
	lastMs, most, enough := int64(0), s.reportVerdicts, time.Now().Add(reportTime)
	err = s.read(ctx, ledger.Query{Tenant: tenant, FromMs: fromMs, ToMs: toMs}, func(saved ledger.Saved, rec *record.Record) (bool, error) {
		if most--; lastMs != 0 && saved.TimeMs > lastMs && (most < 0 || time.Now().After(enough)) {
			toMs, report.More = saved.TimeMs, true
			return false, nil
		}
		if lastMs = saved.TimeMs; rec == nil {
			return true, nil
		}
		if row := rows[strings.TrimSuffix(rec.Challenge.Context, followUpSuffix)]; row != nil && row.server.owns(rec) {
			row.count(saved, rec, drawn[row.Region].since(days.SteadyOf(tenant, saved.Seq, saved.TimeMs))[0])
		}
		return true, nil
	})
	if err != nil {
		return nil, err
	}
	report.To = instant(toMs)
	outages := state.NewOutageIndex(dated(outageRecordOf(snapshot, tenant, s.Catalog.SteadyMs()), days))
	for _, row := range rows {
		if row.To = instant(min(toMs, cmp.Or(row.server.UntilMs, toMs))); row.To.After(row.From) {
			row.noteGap(row.To)
			row.OutageMs = outages.For(row.Region, "").DownMs(row.From.UnixMilli(), row.To.UnixMilli())
			report.Servers = append(report.Servers, row.ServerReport)
		}
	}
	slices.SortFunc(report.Servers, func(a, b api.ServerReport) int { return cmp.Or(cmp.Compare(a.Name, b.Name), a.From.Compare(b.From)) })
	return report, nil
}

// dated returns a record by the dates at which its outages began.
func dated(record state.OutageRecord, days *calendar) state.OutageRecord {
	record.All = slices.Clone(record.All)
	for i, e := range record.All {
		record.All[i].FromMs = days.DateOf(e.FromMs)
		record.All[i].ToMs = record.All[i].FromMs + e.ToMs - e.FromMs
	}
	slices.SortStableFunc(record.All, func(a, b state.Outage) int { return cmp.Compare(a.FromMs, b.FromMs) })
	return record
}

// formerIn returns the enrolments that have ended and were in force in the period, or if those are
// too many, in the part of it before endMs. It also returns the commitments of versions that ended no enrolment, by stamp.
func (s *Service) formerIn(
	ctx context.Context, snapshot *catalog.Snapshot, tenant string, days *calendar, fromMs, toMs int64,
) (former []*server, earlier map[string][]commitmentUntil, endMs int64, err error) {
	endMs, earlier = toMs, map[string][]commitmentUntil{}
	visit := func(_ string, enrolled *server) {
		if enrolled.UntilMs == 0 && enrolled.Data != "" && enrolled.Began.AtMs <= days.steadyRange(endMs).ToMs+clockSlack.Milliseconds() {
			list := earlier[enrolled.Stamp]
			if n := len(list) - 1; n >= 0 && list[n].data == enrolled.soleData() {
				list = list[:n]
			}
			earlier[enrolled.Stamp] = append(list, commitmentUntil{enrolled.soleData(), enrolled.Ended.Seq})
		}
		if enrolled.UntilMs <= fromMs || enrolled.SinceMs >= endMs || enrolled.ErasedAs != "" {
			return
		}
		// At most a third of them were in force at any one moment.
		if former = append(former, enrolled); len(former) > s.reportRows {
			slices.SortFunc(former, func(a, b *server) int { return cmp.Compare(a.SinceMs, b.SinceMs) })
			endMs = max(former[2*len(former)/3].SinceMs, fromMs+1)
			former = slices.DeleteFunc(former, func(later *server) bool { return later.SinceMs >= endMs })
		}
	}
	outlasting, err := s.eachFormerOf(ctx, snapshot, tenant, span{days.steadyRange(fromMs).FromMs, days.steadyRange(toMs).ToMs}, visit)
	return append(outlasting, former...), earlier, endMs, err
}

// eachFormerOf visits at least the former versions that were in force in a steady time. If the day after that has been stored,
// its accounts say which of them ended later, so the search ends with those. It returns the last that it has of each such enrolment.
func (s *Service) eachFormerOf(ctx context.Context, snapshot *catalog.Snapshot, tenant string, period span, visit func(string, *server)) (outlasting []*server, _ error) {
	afterMs := period.ToMs + clockSlack.Milliseconds()
	d, err := s.wholeDayAt(ctx, snapshot, tenant, afterMs)
	if err != nil {
		return nil, err
	}
	if d.Accounts.Len() == 0 {
		return nil, s.eachFormer(ctx, tenant, period.FromMs, visit)
	}
	versions := map[string]*server{}
	for version := range d.Accounts.Records() {
		versions[version] = nil
	}
	if err := s.findVersions(ctx, snapshot, tenant, d.FromMs, versions); err != nil {
		return nil, err
	}
	if err := s.migrateFormer(ctx, tenant); err != nil {
		return nil, err
	}
	if err := formerServers.Each(ctx, s.Catalog, formerID(tenant, max(period.FromMs, 0), ""), formerID(tenant, afterMs+1, ""), visit); err != nil {
		return nil, err
	}
	later := slices.DeleteFunc(slices.Collect(maps.Values(versions)), func(v *server) bool { return v == nil || v.Ended.AtMs <= afterMs })
	slices.SortFunc(later, func(a, b *server) int { return cmp.Compare(a.Ended.Number, b.Ended.Number) })
	for _, version := range later {
		visit("", version)
		current, enrolled := servers.Get(snapshot, scoped(tenant, version.Name))
		if version.ErasedAs == "" && (!enrolled || current.Stamp != version.Stamp) {
			outlasting = append(outlasting, version)
		}
	}
	return outlasting, nil
}

// wholeDayAt returns a stored day that has an account of every version in force at a steady time, or else an empty one.
func (s *Service) wholeDayAt(ctx context.Context, snapshot *catalog.Snapshot, tenant string, ms int64) (day, error) {
	none := newDay(0, 0, 0)
	if sealOf(snapshot, tenant).RewoundMs != 0 { // The day may have been stored before it came.
		return none, nil
	}
	d, err := s.storedDay(ctx, calendarOf(snapshot.Timeline()).pageAt(ms).id(tenant), "")
	if problem, refused := errors.AsType[*api.Problem](err); refused && problem.Code == api.CodeTooLarge {
		return none, nil
	}
	if err != nil || d == nil || d.Rules == 0 || ms < d.FromMs || ms >= d.ToMs || d.ToMs > s.Catalog.SteadyMs() {
		return none, err
	}
	return *d, nil
}

// eachFormer visits the versions that ended since a steady time.
func (s *Service) eachFormer(ctx context.Context, tenant string, sinceMs int64, visit func(string, *server)) error {
	if err := s.migrateFormer(ctx, tenant); err != nil {
		return err
	}
	return formerServers.Each(ctx, s.Catalog, formerID(tenant, max(sinceMs, 0), ""), scoped(tenant, ledger.LastKey), visit)
}

// soleData is a version's commitment, unless 0.2.0 made it, which kept no record of those that it replaced.
func (s *server) soleData() string {
	if s.Began.Number == 0 {
		return ""
	}
	return s.Data
}

// dataAt returns the commitment that was enrolled when a verdict was saved, if that is known.
func (row *tallied) dataAt(seq uint64) string {
	if i, _ := slices.BinarySearchFunc(row.earlier, seq, func(c commitmentUntil, seq uint64) int { return cmp.Compare(c.seq, seq) }); i < len(row.earlier) {
		return row.earlier[i].data
	}
	return row.server.soleData()
}

// count takes for checks what a statement does. A REJECTED is evidence even if it is no check.
func (row *tallied) count(saved ledger.Saved, rec *record.Record, inForce border) {
	if rec.Judgement.Outcome == api.Rejected {
		row.Rejected++
	}
	last := row.server
	ended := saved.TimeMs >= last.unmarkedEndMs() || last.Ended.Number != 0 && saved.Seq > last.Ended.Seq
	asked := askedOf(last, rec)
	then := state.Server{Terms: state.Terms{Enrolment: last.Stamp, Data: cmp.Or(row.dataAt(saved.Seq), asked.Data)}, Border: inForce.Border}
	if ended || isFollowUp(rec) || !then.InForce(&asked) {
		return
	}
	at := instant(saved.TimeMs)
	row.noteGap(at)
	row.FirstCheck, row.LastCheck = cmp.Or(row.FirstCheck, at), at
	row.Checks++
	switch rec.Judgement.Outcome {
	case api.Confirmed:
		row.Confirmed++
	case api.Inconclusive:
		row.Inconclusive++
	case api.Rejected:
	}
}

func (row *tallied) noteGap(until time.Time) {
	row.LongestGapMs = max(row.LongestGapMs, until.Sub(cmp.Or(row.LastCheck, row.From)).Milliseconds())
}

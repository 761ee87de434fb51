package watch

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"net/url"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/removal"
	"regioncheck/internal/worker/watch/wording"
)

// A statement that ends now stores the progress. A tenant's may store so many servers' a second, and so many at once.
// Beyond that one ends where the last did.
const (
	storedEachSecond = 100
	storedAtOnce     = 10 * api.MaxServers
)

// mostAhead is how long after its signing a period may end, since coordinators date edits by their own reckoning of the time.
const mostAhead = 5 * time.Second

func (s *Service) getStatement(r *web.Request) (any, error) {
	values, err := r.Query("from", "to", "label")
	if err != nil {
		return nil, err
	}
	label := values.Get("label")
	if values.Has("label") {
		if err := catalog.CheckName("the label", label); err != nil {
			return nil, err
		}
		values.Del("label")
	}
	nowMs := s.Ledger.NowMs()
	fromMs, toMs, err := periodOf(values, nowMs)
	switch {
	case err != nil:
		return nil, err
	case fromMs%dayMs != 0 || toMs%dayMs != 0 && toMs != nowMs:
		return nil, api.Refuse(api.CodeBadRequest, "a statement covers whole days in UTC, so from and to must be midnights there; without to it ends now")
	case toMs-fromMs > api.MaxStatementDays*dayMs:
		return nil, api.Refuse(api.CodeTooLarge, "a statement covers at most %d days", api.MaxStatementDays)
	}
	statement, err := s.statement(r.Context(), r.Tenant, label, fromMs, toMs)
	if err != nil {
		return nil, err
	}
	if statement.To.Sub(statement.SignedAt) > mostAhead { // Only clocks that were set before version 2 bring this about.
		return nil, api.Refuse(api.CodeConflict, "after wrong clocks, time has been counted up to %s, which is in the future: until then, end the period at a past midnight",
			statement.To.Format(time.RFC3339))
	}
	signed := &api.SignedStatement{Text: wording.Text(statement)}
	hash := sha256.Sum256([]byte(signed.Text))
	statement.TextHash = hex.EncodeToString(hash[:])
	signed.Token, err = verdict.Statement(statement, s.Keys)
	return signed, err
}

// periodOf reads from and to. A period ends now at the latest.
func periodOf(values url.Values, nowMs int64) (fromMs, toMs int64, err error) {
	period := map[string]int64{"to": nowMs}
	for name, given := range values {
		t, err := time.Parse(time.RFC3339, given[0])
		if err != nil {
			return 0, 0, api.Refuse(api.CodeBadRequest, "%s must be a time such as 2027-01-31T00:00:00Z, with any + written as %%2B", name)
		}
		period[name] = max(t.UnixMilli(), 1) // To the ledger, 0 is no limit.
	}
	if fromMs, toMs = period["from"], min(period["to"], nowMs); fromMs == 0 || fromMs >= toMs {
		return 0, 0, api.Refuse(api.CodeBadRequest, "from is needed, and must be in the past and before to")
	}
	return fromMs, toMs, nil
}

// statement adds up the days between two dates. One that ends today is brought up to the moment of the read.
func (s *Service) statement(ctx context.Context, tenant, label string, fromMs, toMs int64) (*api.Statement, error) {
	var kept stored
	var head ledger.Head
	var snapshot *catalog.Snapshot
	var days *calendar
	var countedMs int64
	err := s.follow(ctx, tenant, func(f *fold, at ledger.Head) (err error) {
		head, snapshot, days = at, f.snapshot, f.calendar
		kept, countedMs = stored{}, cmp.Or(f.Today.FromMs, f.nowMs)-1 // This runs again if another coordinator overtakes it.
		switch closing, open := days.closing(span{fromMs, toMs}); {
		case f.Today.FromMs == 0:
		case toMs%dayMs != 0 || toMs > days.pageAt(f.Today.FromMs).dayMs:
			kept, err = s.storeToday(ctx, f)
		case open:
			f.Closings = append(f.Closings, closing)
			_, err = s.storeUntilNow(ctx, f)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	pages := slices.DeleteFunc(days.pagesOf(span{fromMs, toMs}, never), func(p page) bool { return p.FromMs > countedMs })
	var today *day
	if kept.Place.DayFromMs != 0 {
		if today, err = kept.today(); err != nil {
			return nil, err
		}
		pages = days.pagesSince(fromMs, today.ToMs)
		toMs = days.DateOf(today.ToMs)
	}
	sum := newTotal(label, days, span{fromMs, toMs})
	if err := s.addUp(ctx, tenant, sum, pages, today); err != nil {
		return nil, err
	}
	if err := s.name(ctx, snapshot, tenant, pages[0].FromMs, sum.histories); err != nil {
		return nil, err
	}
	erased, err := removal.ErasedUpTo(ctx, s.Catalog, tenant)
	if err != nil {
		return nil, err
	}
	statement, rows := sum.statement(func(name string) uint64 { return max(head.Expired, erased(name)) })
	statement.Issuer, statement.Version, statement.Tenant, statement.Label = api.Issuer, api.StatementVersion, tenant, label
	statement.From, statement.To, statement.SignedAt = instant(fromMs), instant(toMs), instant(head.TimeMs)
	if err := s.listEdits(ctx, statement, rows, pages[0].FromMs); err != nil {
		return nil, err
	}
	sum.date(statement)
	if settings, ok := catalog.Cluster.Get(snapshot, catalog.SettingsID); ok {
		statement.Speed = settings.Speed
	}
	proofs, err := s.Ledger.Prove(ctx, ledger.ProofQuery{Tenant: tenant, Frontier: head.Seq})
	if err != nil {
		return nil, err
	}
	checkpoint, err := verdict.Checkpoint(tenant, head, proofs.Frontier, s.Keys)
	if err != nil {
		return nil, err
	}
	statement.Checkpoint = *checkpoint
	return statement, nil
}

// addUp reads the days of some pages. It is given the one that has not ended, if that is among them.
func (s *Service) addUp(ctx context.Context, tenant string, sum *total, pages []page, today *day) (err error) {
	read := 0
	for _, p := range pages {
		d := today
		if today == nil || p.id(tenant) != sum.calendar.pageAt(today.FromMs).id(tenant) {
			if d, err = s.storedDay(ctx, p.id(tenant)); err != nil {
				return err
			}
		}
		if d != nil {
			count := d.enrolments()
			if read += count; read+count*int(max(0, sum.dates.ToMs-p.dayMs-1)/dayMs) > s.serverDays {
				return api.Refuse(api.CodeTooLarge, "with %d servers, whatever their labels, a statement covers at most %d days", count, s.serverDays/count)
			}
		}
		if sum.add(p, d); sum.parts > 2*s.reportRows {
			return api.Refuse(api.CodeTooLarge, "the period has over %d versions of servers: take a shorter one, or a label", 2*s.reportRows)
		}
	}
	if sum.parts == 0 {
		return api.Refuse(api.CodeNotFound, "the service has no account of any %s in that period", strings.TrimSuffix("server labelled "+sum.label, " labelled "))
	}
	return nil
}

// storeToday returns a stored progress that is closed now, or else lately.
func (s *Service) storeToday(ctx context.Context, f *fold) (stored, error) {
	tenant := f.tenant
	own := s.follower(tenant)
	if own.statements.AllowN(time.Now(), min(len(f.Today.Accounts)+1, storedAtOnce)) || f.Today.ToMs == 0 {
		return s.storeUntilNow(ctx, f)
	}
	kept, _, err := storedProgress.Get(ctx, s.Catalog, tenant)
	if err != nil {
		return kept, err
	}
	// A later one could be past the head that the statement is signed for.
	snapshot, err := s.Catalog.Sync(ctx)
	if err == nil && sealOf(snapshot, tenant) != own.seal {
		err = errOvertaken
	}
	return kept, err
}

// storedDay returns nil if there is no such day.
func (s *Service) storedDay(ctx context.Context, id string) (*day, error) {
	stored, found, err := days.Get(ctx, s.Catalog, id)
	if err != nil || !found {
		return nil, err
	}
	return stored.unpack()
}

// name finds the version of each part.
func (s *Service) name(ctx context.Context, snapshot *catalog.Snapshot, tenant string, fromMs int64, histories map[string]*history) error {
	parts := map[string][]*part{}
	for _, h := range histories {
		for _, p := range h.parts {
			parts[p.version] = append(parts[p.version], p)
		}
	}
	visit := func(_ string, version *server) {
		for _, p := range parts[version.version()] {
			p.know(version)
		}
		delete(parts, version.version())
	}
	for id, current := range servers.All(snapshot, scoped(tenant, "")) {
		visit(id, current)
	}
	if err := s.eachFormer(ctx, tenant, fromMs-clockSlack.Milliseconds(), visit); err != nil || len(parts) == 0 {
		return err
	}
	// If verdicts expired uncounted, or clocks were ahead before version 2, a version is counted for longer than its end is dated.
	return s.eachFormer(ctx, tenant, 0, visit)
}

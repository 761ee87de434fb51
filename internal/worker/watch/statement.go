package watch

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/worker/removal"
	"regioncheck/internal/worker/watch/compact"
	"regioncheck/internal/worker/watch/wording"
)

// mostAhead is how long after its signing a period may end, since coordinators date edits by their own reckoning of the time.
const mostAhead = 5 * time.Second

func (s *Service) getStatement(r *web.Request) (any, error) {
	values, err := r.Query("from", "to", "label")
	if err != nil {
		return nil, err
	}
	label, err := r.Label(values)
	if err != nil {
		return nil, err
	}
	values.Del("label")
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
	statement, err := s.statementFor(r.Context(), r.Tenant, label, r.Held(), fromMs, toMs)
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

// statementFor adds up the days between two dates. One that ends today is brought up to the moment of the read. It is held if a customer asks.
func (s *Service) statementFor(ctx context.Context, tenant, label string, held bool, fromMs, toMs int64) (*api.Statement, error) {
	b, err := s.basisOf(ctx, tenant, label, span{fromMs, toMs})
	if err != nil {
		return nil, err
	}
	head, snapshot, days, today := b.head, b.snapshot, b.calendar, b.today
	if unfinished.RevisionOf(snapshot, tenant) != 0 { // Its edits are read from the versions that the list ends.
		if snapshot, err = s.syncWhole(ctx, tenant); err != nil {
			return nil, err
		}
	}
	pages := slices.DeleteFunc(days.pagesOf(span{fromMs, toMs}, never), func(p page) bool { return p.FromMs >= b.todayFromMs })
	if today != nil {
		pages = days.pagesSince(fromMs, today.ToMs)
		toMs = days.DateOf(today.ToMs)
	}
	sum := newTotal(label, days, span{fromMs, toMs})
	sum.held = held
	if err := s.addUp(ctx, tenant, sum, pages, today); err != nil {
		return nil, err
	}
	if err := s.name(ctx, snapshot, tenant, pages[0].FromMs, sum.histories); err != nil {
		return nil, err
	}
	if sum.firstMs() > pages[0].FromMs {
		sum.usedBefore, err = s.wasInUse(ctx, tenant, label, days, pages[0])
		if err != nil {
			return nil, err
		}
	}
	erased, err := removal.ErasedUpTo(ctx, s.Catalog, tenant)
	if err != nil {
		return nil, err
	}
	statement, rows := sum.statement(func(name string) uint64 { return max(head.Expired, erased(name)) })
	statement.Issuer, statement.Version, statement.Tenant, statement.Label = api.Issuer, api.StatementVersion, tenant, label
	statement.From, statement.To, statement.SignedAt = instant(fromMs), instant(toMs), instant(head.TimeMs)
	if held {
		statement.Erased = 0 // They may be of anyone's servers.
	}
	if err := s.listEdits(ctx, statement, rows, label, pages[0].FromMs); err != nil {
		return nil, err
	}
	if err := s.describeBorders(ctx, snapshot, statement); err != nil {
		return nil, err
	}
	sum.date(statement)
	statement.Rules = measuringRules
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
			if d, err = s.storedDay(ctx, p.id(tenant), sum.label); err != nil {
				return err
			}
		}
		if d != nil {
			count := d.enrolments()
			if count > api.MaxListedServers {
				return api.Refuse(api.CodeTooLarge, "a statement covers at most %d servers, and this one has %d: take a label", api.MaxListedServers, count)
			}
			if read += count; read+count*int(max(0, sum.dates.ToMs-p.dayMs-1)/dayMs) > s.serverDays {
				return api.Refuse(api.CodeTooLarge, "with %d servers, a statement covers at most %d days", count, s.serverDays/count)
			}
		}
		if sum.add(p, d); sum.parts > 2*s.reportRows {
			return s.tooManyVersions()
		}
	}
	if sum.parts == 0 {
		return api.Refuse(api.CodeNotFound, "the service has no account of any %s in that period", strings.TrimSuffix("server labelled "+sum.label, " labelled "))
	}
	return nil
}

// storedDay returns a day with at least the accounts that have a label, or nil if there is no such day.
func (s *Service) storedDay(ctx context.Context, id, label string) (*day, error) {
	stored, found, err := days.Get(ctx, s.Catalog, id)
	if err != nil || !found {
		return nil, err
	}
	d, err := stored.unpack()
	if err != nil {
		return nil, err
	}
	if err = s.loadAccounts(ctx, d, label); errors.Is(err, errOvertaken) { // Nothing replaces a day.
		err = errLostPart
	}
	return d, err
}

// loadAccounts reads those of a day's accounts that have a label. One that has it in a long list is given just that label.
func (s *Service) loadAccounts(ctx context.Context, d *day, label string) error {
	numbers, err := d.Parts.partsFor(ctx, s.Catalog, label)
	if err != nil {
		return err
	}
	var loaded atomic.Int64
	tenant, _, _ := strings.Cut(d.Parts.Prefix, "/")
	return d.Parts.read(ctx, s.Catalog, numbers, func() func(string, []byte) error {
		load := d.Accounts.Loader()
		return func(version string, record []byte) error {
			record, err := s.ifLabelled(ctx, tenant, label, record)
			if record == nil {
				return err
			}
			if loaded.Add(1) > 2*int64(s.reportRows) {
				return s.tooManyVersions()
			}
			return load(version, record)
		}
	})
}

// ifLabelled returns an account's record as loadAccounts wants it, or nil.
func (s *Service) ifLabelled(ctx context.Context, tenant, label string, record []byte) ([]byte, error) {
	var labels labelsOfAccount
	switch err := compact.Decode(record, &labels); {
	case err != nil:
		return nil, err
	case labels.have(label):
		return record, nil
	case len(labels) != 2 || labels[0] != longList:
		return nil, nil
	}
	if has, err := s.listHas(ctx, scoped(tenant, labels[1]), label); !has {
		return nil, err
	}
	var a account
	if err := compact.Decode(record, &a); err != nil {
		return nil, err
	}
	a.Labels = []string{label}
	return compact.Encode(&a), nil
}

func (s *Service) tooManyVersions() error {
	return api.Refuse(api.CodeTooLarge, "the period has over %d versions of servers: take a shorter one, or a label", 2*s.reportRows)
}

// name finds the version of each part.
func (s *Service) name(ctx context.Context, snapshot *catalog.Snapshot, tenant string, fromMs int64, histories map[string]*history) error {
	versions := map[string]*server{}
	for _, h := range histories {
		for _, p := range h.parts {
			versions[p.version] = nil
		}
	}
	err := s.findVersions(ctx, snapshot, tenant, fromMs, versions)
	for _, h := range histories {
		for _, p := range h.parts {
			if found := versions[p.version]; found != nil {
				p.know(found)
			}
		}
	}
	return err
}

// findVersions fills in a map whose keys are versions, most of which were in force at a steady time or later.
func (s *Service) findVersions(ctx context.Context, snapshot *catalog.Snapshot, tenant string, fromMs int64, versions map[string]*server) error {
	stamps, left := make(map[string]bool, len(versions)), 0
	for version, found := range versions {
		if found == nil {
			stamps[stampOf(version)] = true
			left++
		}
	}
	visit := func(_ string, each *server) {
		if !stamps[each.Stamp] {
			return
		}
		if known, wanted := versions[each.version()]; wanted && known == nil {
			versions[each.version()] = each
			left--
		}
	}
	if last := s.follower(tenant).census.Load(); last != nil { // It says only where to look first, so it may be of any age.
		for _, name := range last.namesOf(stamps) {
			if current, found := servers.Get(snapshot, scoped(tenant, name)); found {
				visit(name, current)
			}
		}
	}
	for id, current := range servers.All(snapshot, scoped(tenant, "")) {
		if visit(id, current); left == 0 {
			return nil
		}
	}
	rest, err := s.unsavedIn(ctx, snapshot, tenant)
	if errors.Is(err, errOvertaken) {
		if snapshot, err = s.Catalog.Sync(ctx); err == nil {
			return s.findVersions(ctx, snapshot, tenant, fromMs, versions)
		}
	}
	if err != nil {
		return err
	}
	for name, next := range rest.next {
		if next != nil {
			visit(name, next)
		}
	}
	return s.findFormer(ctx, tenant, fromMs, versions)
}

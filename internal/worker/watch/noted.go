package watch

// Coordinators keep nothing about a challenge, and a slot's has one id only for as long as its terms stay the same. So the
// terms that do not come from the server are noted in the catalog, with when they changed. A challenge is given out only
// under the noted terms, and only if they are older than its moment.

import (
	"cmp"
	"context"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

const (
	// spreadMs is for how long after a change a coordinator may go on without knowing of it, unless it asks the ledger.
	spreadMs = 5000
	// skewMs is more than two coordinators' reckonings of the ledger's time differ by.
	skewMs = 1000
)

var (
	// notedTerms has one entry, under uptimeID.
	notedTerms = catalog.NewKind[serviceTerms]("fleetterms").Unlisted()
	// notedAreas has one for each area with servers.
	notedAreas = catalog.NewKind[areaTerms]("fleetarea").Unlisted()
)

var errUnnoted = api.RetryLater(api.CodeNotDue, time.Second, "the terms of this slot's challenge are changing")

type serviceTerms struct {
	Epoch   uint64 `json:"epoch"`
	EpochMs int64  `json:"epoch_ms,omitzero"`
	// Seals are the sealing keys from which moments come, the latest first. A slot keeps the one that it began with.
	Seals [2]sealTerm `json:"seals"`
}

type sealTerm struct {
	ID      uint32 `json:"id"`
	SinceMs int64  `json:"since_ms,omitzero"`
}

type areaTerms struct {
	settings
	// SinceMs is spreadMs after they were noted.
	SinceMs int64 `json:"since_ms,omitzero"`
	// Untried says that the tenant has drawn the border, and that the verifiers have not been found to cover it, even if
	// all were up. If no server can have a challenge, that is then no outage.
	Untried bool `json:"untried,omitzero"`
}

// settings are what the catalog adds to the terms of an area's challenges. Border is empty if there is no such region.
type settings struct {
	Border       string  `json:"border"`
	FreshSeconds uint32  `json:"fresh_seconds"`
	Speed        float64 `json:"speed"`
}

func settingsOf(snapshot *catalog.Snapshot, tenant, region string) (found settings) {
	if entry, ok := catalog.RegionFor(snapshot, tenant, region); ok {
		found.Border = entry.Current()
	}
	if entry, ok := catalog.Tenants.Get(snapshot, tenant); ok {
		found.FreshSeconds = entry.FreshSeconds
	}
	if entry, ok := catalog.Cluster.Get(snapshot, catalog.SettingsID); ok {
		found.Speed = entry.Speed
	}
	return found
}

// owed reports whether a lack of verifiers in an area would be the service's fault, and not that of the tenant's border.
func (s *Service) owed(snapshot *catalog.Snapshot, tenant, region string) bool {
	border := settingsOf(snapshot, tenant, region).Border
	noted := notedArea(snapshot, tenant, region)
	tried, _ := s.tried.Load(scoped(tenant, region))
	return (border != "" || !catalog.HasRemovedRegion(snapshot, tenant, region)) && noted.Border == border && (!noted.Untried || tried == border)
}

// notedArea returns an area's noted terms, or else those that it begins with.
func notedArea(snapshot *catalog.Snapshot, tenant, region string) areaTerms {
	if noted, found := notedAreas.Get(snapshot, scoped(tenant, region)); found {
		return *noted
	}
	// 0.4.0 watched servers and noted no terms. Its borders are taken as tried.
	_, watching := uptimes.Get(snapshot, uptimeID)
	_, noting := notedTerms.Get(snapshot, uptimeID)
	return areaTerms{settings: settingsOf(snapshot, tenant, region), Untried: drawnBy(snapshot, tenant, region) && (noting || !watching)}
}

// drawnBy reports whether a region is the tenant's own.
func drawnBy(snapshot *catalog.Snapshot, tenant, region string) bool {
	_, own := catalog.Regions.Get(snapshot, catalog.RegionID(tenant, region))
	return own
}

// secretOf returns what the moment of the slot that began at a time comes from. A revoked one is gone for the rest of it.
func (s *Service) secretOf(startMs int64) (secret []byte, known bool) {
	if noted, found := notedTerms.Get(s.Catalog.Snapshot(), uptimeID); found {
		seal := noted.Seals[0]
		if seal.SinceMs > startMs {
			seal = noted.Seals[1]
		}
		if seal.SinceMs <= startMs {
			return s.Keys.SealKey(seal.ID)
		}
	}
	return nil, false
}

// checkNoted refuses a challenge that has just been made, unless its slot can have had no other.
func (s *Service) checkNoted(tenant, region string, momentMs int64, left time.Duration) error {
	snapshot := s.Catalog.Snapshot()
	service, _ := notedTerms.Get(snapshot, uptimeID)
	area, _ := notedAreas.Get(snapshot, scoped(tenant, region))
	switch {
	case service == nil || area == nil || service.Epoch != s.Ledger.Now().Epoch || area.settings != settingsOf(snapshot, tenant, region):
		return errUnnoted
	case momentMs < max(service.EpochMs, area.SinceMs-spreadMs+skewMs):
		return slotOver(left)
	}
	return nil
}

// note brings the noted terms up to date.
func (p *uptimeRecorder) note(ctx context.Context) error {
	if p.noteChanges(p.Catalog.Snapshot(), nil) == 0 {
		return nil
	}
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		p.survey(tx.Snapshot())
		p.noteChanges(tx.Snapshot(), tx)
		forgetOutages(tx)
		return nil
	})
}

// noteChanges counts the entries that are out of date, and writes them if there is a tx.
func (p *uptimeRecorder) noteChanges(snapshot *catalog.Snapshot, tx *catalog.Tx) (count int) {
	write := func(change func()) {
		if count++; tx != nil {
			change()
		}
	}
	old, _ := notedTerms.Get(snapshot, uptimeID)
	switch next := p.serviceTermsAfter(old); {
	case len(p.areas) == 0 && old != nil:
		write(func() { notedTerms.Delete(tx, uptimeID) })
	case len(p.areas) > 0 && next.Epoch != 0 && (old == nil || *old != next):
		write(func() {
			notedTerms.Read(tx, uptimeID)
			if notedTerms.Put(tx, uptimeID, next); old != nil && old.Epoch != next.Epoch {
				p.recordEpoch(tx, next.EpochMs)
			}
			if old != nil && old.Seals[0].ID != next.Seals[0].ID { // The key before may be revoked at once.
				pauseUntil(everywhere, next.Seals[0].SinceMs).put(tx)
			}
		})
	}
	for area, s := range p.areas {
		old, _ := notedAreas.Get(snapshot, area)
		if next := p.areaTermsAfter(snapshot, s); old == nil || *old != next {
			write(func() {
				notedAreas.Read(tx, area)
				if notedAreas.Put(tx, area, next); old != nil && old.settings != next.settings {
					pauseUntil(area, next.SinceMs).put(tx)
				}
			})
		}
	}
	for area := range notedAreas.All(snapshot, "") {
		if _, watched := p.areas[area]; !watched {
			write(func() { notedAreas.Delete(tx, area) })
			p.tried.Delete(area)
		}
	}
	return count
}

// pauseUntil is the pause while a change spreads.
func pauseUntil(area string, ms int64) outage {
	return outage{Area: area, FromMs: ms - spreadMs, ToMs: ms, outageKind: pause}
}

func (p *uptimeRecorder) serviceTermsAfter(old *serviceTerms) serviceTerms {
	now := p.Ledger.Now()
	active, _ := p.Keys.Seal()
	next := *cmp.Or(old, &serviceTerms{Epoch: now.Epoch, Seals: [2]sealTerm{{ID: active}, {ID: active}}})
	// Clocks that were ahead must not hold up the slots after they are put right.
	if next.Epoch != now.Epoch {
		next.Epoch, next.EpochMs, next.Seals[0].SinceMs = now.Epoch, now.Ms, min(next.Seals[0].SinceMs, now.Ms)
	}
	if active != next.Seals[0].ID && active != next.Seals[1].ID { // With the earlier one, this coordinator is behind.
		next.Seals = [2]sealTerm{{active, now.Ms + spreadMs}, next.Seals[0]}
	}
	return next
}

func (p *uptimeRecorder) areaTermsAfter(snapshot *catalog.Snapshot, s sample) areaTerms {
	now := settingsOf(snapshot, s.tenant, s.region)
	next := notedArea(snapshot, s.tenant, s.region)
	if next.Border != now.Border {
		next.Untried = drawnBy(snapshot, s.tenant, s.region)
	}
	if spreadsMs := p.Ledger.NowMs() + spreadMs; next.settings != now || next.SinceMs > spreadsMs+clockSlack.Milliseconds() {
		next.settings, next.SinceMs = now, spreadsMs
	}
	if border, _ := p.tried.Load(scoped(s.tenant, s.region)); border == now.Border {
		next.Untried = false
	}
	return next
}

package serving

// Agents often reach the coordinators through the operator's load balancer or DNS name. When that entrance fails, the
// coordinators are well and hear nothing, just as when all agents stop. So they learn it from the agents' asks, and call it.
//
// A host earns no excuse so. An entrance counts only under a name that the operator has given to the coordinator, and only once
// it has answered. Its failure is an outage only while the tenant gets no verdict by any other way, so a retired one is forgotten.

import (
	"context"
	"errors"
	"maps"
	"strings"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
)

// relearnMs is how long an entrance is kept before another can replace it, and how long one that did not answer is left alone.
const relearnMs = 60_000

var (
	// entrances are kept by tenant.
	entrances = catalog.NewKind[entrance]("fleetentrance").Unlisted()

	learntEntrances = version.Since(version.V3, "a failure of the address that agents use is an outage")
)

type entrance struct {
	// Address is a host, and perhaps a port.
	Address  string `json:"address"`
	LearntMs int64  `json:"learnt_ms"`
}

// Entrances are the operator's addresses for a coordinator, other than its listener's.
type Entrances interface {
	// Has reports whether an address can be one.
	Has(address string) bool
	// Probe calls it as an agent would.
	Probe(ctx context.Context, address string) error
}

// Entered takes the address that an agent has called, once it has proven who it is.
func (s *Service) Entered(tenant, address string) {
	if s.Entrances != nil && s.Entrances.Has(address) {
		s.entered.Store(tenant, strings.Clone(address))
	}
}

// An EntranceProber belongs to one goroutine. It is not the Recorder's, since its calls can hang.
type EntranceProber struct {
	*Service
	probedMs int64
	// unanswered has the addresses that could not be learnt, with when they were tried.
	unanswered map[string]int64
	// shut has the tenants whose entrances fail.
	shut map[string]shutOut
}

// A shutOut began at fromMs. seq is the tenant's last verdict when it was found.
type shutOut struct {
	fromMs int64
	seq    uint64
}

// NewEntranceProber returns a prober. A coordinator has one.
func (s *Service) NewEntranceProber() *EntranceProber {
	return &EntranceProber{Service: s, unanswered: map[string]int64{}, shut: map[string]shutOut{}}
}

// Tick records what is due. Call it every TickEvery.
func (p *EntranceProber) Tick(ctx context.Context) error {
	snapshot, nowMs := p.Catalog.Snapshot(), p.Catalog.SteadyMs()
	last, watching := uptimes.Get(snapshot, uptimeID)
	if p.Entrances == nil || !watching || !learntEntrances.On(snapshot.Version()) || p.Checks.Ready() != nil {
		clear(p.shut)
		return nil
	}
	beat := time.Duration(last.DueMs-last.AtMs) * time.Millisecond / 2
	ctx, cancel := context.WithTimeout(ctx, slowestBeat)
	defer cancel()
	var err error
	if nowMs >= p.probedMs+beat.Milliseconds() {
		p.probedMs = nowMs
		err = p.probeAll(ctx, beat)
	}
	return errors.Join(err, p.learnOne(ctx, beat))
}

// answers tries twice, since a balancer may send a call to a coordinator that has just failed.
func (p *EntranceProber) answers(ctx context.Context, address string, beat time.Duration) bool {
	for range 2 {
		call, cancel := context.WithTimeout(ctx, min(beat, uptimeWait))
		err := p.Entrances.Probe(call, address)
		cancel()
		if err == nil {
			return true
		}
	}
	return false
}

// learnOne saves the entrance that some tenant's agents have lately used, if it answers.
func (p *EntranceProber) learnOne(ctx context.Context, beat time.Duration) error {
	nowMs := p.Catalog.SteadyMs()
	maps.DeleteFunc(p.unanswered, func(_ string, triedMs int64) bool { return nowMs > triedMs+relearnMs })
	for key, value := range p.entered.Range {
		p.entered.Delete(key)
		tenant, address := key.(string), value.(string)
		known, found := entrances.Get(p.Catalog.Snapshot(), tenant)
		if found && (known.Address == address || nowMs < known.LearntMs+relearnMs) || p.unanswered[address] != 0 {
			continue
		}
		if !p.answers(ctx, address, beat) {
			p.unanswered[address] = nowMs
			return nil
		}
		return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			entrances.Put(tx, tenant, entrance{address, nowMs})
			return nil
		})
	}
	return nil
}

// probeAll leaves out another coordinator's own name, whose failure sends agents to their next URL.
func (p *EntranceProber) probeAll(ctx context.Context, beat time.Duration) (err error) {
	works, before := map[string]bool{}, p.shut
	p.shut = map[string]shutOut{}
	for tenant, known := range entrances.All(p.Catalog.Snapshot(), "") {
		if notedAreas.Count(p.Catalog.Snapshot(), scoped(tenant, "")) == 0 {
			err = errors.Join(err, p.forget(ctx, tenant))
			continue
		}
		if _, probed := works[known.Address]; !probed {
			works[known.Address] = !p.Entrances.Has(known.Address) || p.answers(ctx, known.Address, beat)
		}
		if works[known.Address] {
			continue
		}
		if since, goesOn := before[tenant]; goesOn {
			p.shut[tenant] = since
		}
		err = errors.Join(err, p.recordShut(ctx, tenant, beat))
	}
	return err
}

// recordShut saves an outage that lasts until the next probe must have ended.
func (p *EntranceProber) recordShut(ctx context.Context, tenant string, beat time.Duration) error {
	head, err := p.Ledger.Head(ctx, tenant)
	if err != nil {
		return err
	}
	if _, goesOn := p.shut[tenant]; !goesOn {
		p.shut[tenant] = shutOut{p.probedMs - (beat + TickEvery).Milliseconds(), head.Seq}
	}
	if head.Seq != p.shut[tenant].seq {
		return p.forget(ctx, tenant)
	}
	toMs := p.Catalog.SteadyMs() + (beat + 2*uptimeWait).Milliseconds()
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		var all []outage
		for area := range notedAreas.All(tx.Snapshot(), scoped(tenant, "")) {
			all = append(all, outage{Area: area, FromMs: p.shut[tenant].fromMs, ToMs: toMs})
		}
		putOutages(tx, all)
		return nil
	})
}

func (p *EntranceProber) forget(ctx context.Context, tenant string) error {
	return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
		entrances.Delete(tx, tenant)
		return nil
	})
}

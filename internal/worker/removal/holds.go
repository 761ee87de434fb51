package removal

import (
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger/entry"
)

const maxLabelBytes = 200

// A policy is what keeps a tenant's verdicts from removal. Every hold writes it, so a removal needs to depend on nothing else.
type policy struct {
	LeastAgeDays uint32 `json:"least_age_days,omitzero"`
	// Holds is the count that 0.3.0 kept. Nothing reads it, since a recovery can bring back a hold without its count.
	Holds int `json:"holds,omitzero"`
}

var (
	policies = catalog.NewKind[policy]("removalpolicy").Audited(api.ChangeLeastAge, func(tenant string, p *policy) catalog.Shown {
		if p.LeastAgeDays == 0 {
			return catalog.Shown{Tenant: tenant, Name: tenant}
		}
		return catalog.Shown{Tenant: tenant, Name: tenant, Value: api.LeastAge{Days: p.LeastAgeDays}}
	})
	// holds are kept by holdID, which does not name the subject, as it may be erased later.
	holds = catalog.NewKind[api.Hold]("hold").WithQuota(catalog.Quota{What: "holds", Each: 10_000, All: 100_000}).
		Audited(api.ChangeHold, func(id string, hold *api.Hold) catalog.Shown {
			tenant, _, _ := strings.Cut(id, "/")
			return catalog.Shown{Tenant: tenant, Name: hold.ID, Value: hold}
		})
)

func holdID(tenant, subject string) string {
	return fmt.Sprintf("%s/%x", tenant, entry.SubjectHash(tenant, subject))
}

func (s *Service) getHolds(r *web.Request) (any, error) {
	query, err := r.Query("subject")
	if err != nil {
		return nil, err
	}
	prefix := r.Tenant + "/"
	if query.Has("subject") {
		prefix = holdID(r.Tenant, query.Get("subject"))
	}
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	var answer api.Holds
	if p, set := policies.Get(snapshot, r.Tenant); set {
		answer.LeastAgeDays = p.LeastAgeDays
	}
	for _, hold := range holds.All(snapshot, prefix) {
		answer.Holds = append(answer.Holds, *hold)
	}
	return answer, nil
}

func (s *Service) postHold(r *web.Request) (any, error) {
	var wanted api.NewHold
	if err := decodeSubject(r, &wanted, &wanted.Subject); err != nil {
		return nil, err
	} else if len(wanted.Label) > maxLabelBytes {
		return nil, api.Refuse(api.CodeBadRequest, "a label has at most %d bytes", maxLabelBytes)
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		if hold, held := holds.Read(tx, holdID(r.Tenant, wanted.Subject)); held {
			return nil, api.Refuse(api.CodeConflict, "that subject has the hold %s already", hold.ID)
		}
		hold := api.Hold{ID: rand.Text(), Label: wanted.Label, At: time.UnixMilli(s.Ledger.NowMs()).UTC()}
		holds.Put(tx, holdID(r.Tenant, wanted.Subject), hold)
		tx.Outlast("added the hold %s of %s", hold.ID, r.Tenant)
		changePolicy(tx, r.Tenant, func(*policy) {})
		return hold, nil
	})
}

func (s *Service) deleteHold(r *web.Request) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		for id, hold := range holds.All(tx.Snapshot(), r.Tenant+"/") {
			if hold.ID == r.PathValue("id") {
				holds.Delete(tx, id)
				tx.Outlast("removed the hold %s of %s", hold.ID, r.Tenant)
				changePolicy(tx, r.Tenant, func(*policy) {})
				return hold, nil
			}
		}
		return nil, api.Refuse(api.CodeNotFound, "there is no such hold")
	})
}

func (s *Service) putLeastAge(r *web.Request) (any, error) {
	var wanted struct {
		Days *uint32 `json:"days"`
	}
	if err := r.Decode(&wanted, api.MaxCheckBytes); err != nil {
		return nil, err
	} else if wanted.Days == nil || *wanted.Days > api.MaxRetentionDays {
		return nil, api.Refuse(api.CodeBadRequest, "days must be given, from 0 to %d", api.MaxRetentionDays)
	}
	return r.Change(func(tx *catalog.Tx) (any, error) {
		changePolicy(tx, r.Tenant, func(p *policy) { p.LeastAgeDays = *wanted.Days })
		tx.Outlast("set the least age of %s to %d days", r.Tenant, *wanted.Days)
		return api.LeastAge{Days: *wanted.Days}, nil
	})
}

func changePolicy(tx *catalog.Tx, tenant string, change func(*policy)) {
	p, _ := policies.Read(tx, tenant)
	change(&p)
	policies.Put(tx, tenant, p)
}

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

// A policy keeps a tenant's younger verdicts from erasure.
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
	// holdChanges has an entry for each tenant. Every change to its holds writes it, so a removal can depend on them all.
	holdChanges = catalog.NewKind[struct{}]("holdchange")
	// holds are kept by subjectID, a slash and their own id, so that no other change touches one that a recovery has lost.
	// 0.3.0 kept them by subjectID alone.
	holds = catalog.NewKind[api.Hold]("hold").WithQuota(catalog.Quota{What: "holds", Each: 10_000, All: 100_000}).
		Audited(api.ChangeHold, func(id string, hold *api.Hold) catalog.Shown {
			tenant, _, _ := strings.Cut(id, "/")
			return catalog.Shown{Tenant: tenant, Name: hold.ID, Value: hold}
		})
)

// subjectID does not name the subject, as it may be erased later.
func subjectID(tenant, subject string) string {
	return hashedSubjectID(tenant, entry.SubjectHash(tenant, subject))
}

func hashedSubjectID(tenant string, hash [32]byte) string { return fmt.Sprintf("%s/%x", tenant, hash) }

func (s *Service) getHolds(r *web.Request) (any, error) {
	query, err := r.Query("subject")
	if err != nil {
		return nil, err
	}
	prefix := r.Tenant + "/"
	if query.Has("subject") {
		prefix = subjectID(r.Tenant, query.Get("subject"))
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
		if hold, held := firstHold(tx, r.Tenant, subjectID(r.Tenant, wanted.Subject)); held {
			return nil, api.Refuse(api.CodeConflict, "that subject has the hold %s already", hold.ID)
		}
		hold := api.Hold{ID: rand.Text(), Label: wanted.Label, At: time.UnixMilli(s.Ledger.NowMs()).UTC()}
		holds.Put(tx, subjectID(r.Tenant, wanted.Subject)+"/"+hold.ID, hold)
		tx.Describe("added the hold %s of %s", hold.ID, r.Tenant)
		holdChanges.Put(tx, r.Tenant, struct{}{})
		return hold, nil
	})
}

func (s *Service) deleteHold(r *web.Request) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) {
		for id, hold := range holds.All(tx.Snapshot(), r.Tenant+"/") {
			if hold.ID == r.PathValue("id") {
				holds.Delete(tx, id)
				tx.Describe("removed the hold %s of %s", hold.ID, r.Tenant)
				holdChanges.Put(tx, r.Tenant, struct{}{})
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
		policies.Read(tx, r.Tenant)
		policies.Put(tx, r.Tenant, policy{LeastAgeDays: *wanted.Days})
		tx.Describe("set the least age of %s to %d days", r.Tenant, *wanted.Days)
		return api.LeastAge{Days: *wanted.Days}, nil
	})
}

// firstHold returns one of the tenant's holds whose ids have a prefix, and makes the change depend on all of its holds.
func firstHold(tx *catalog.Tx, tenant, prefix string) (*api.Hold, bool) {
	holdChanges.Read(tx, tenant)
	for _, hold := range holds.All(tx.Snapshot(), prefix) {
		return hold, true
	}
	return nil, false
}

package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/internal/ledger/entry"
)

var (
	// changes are kept by changeID. Each is saved in one step with what it tells of.
	changes = NewBulk[api.Change](entry.ChangeKind).Unlisted()
	// changeCounts are kept by tenant and a slash. Every recorded change depends on its count, so none is numbered twice.
	changeCounts = NewKind[uint64]("changecount").Unlisted()
)

// changesPage is how many changes one read returns.
const changesPage = 1000

func changeID(tenant string, seq uint64) string { return fmt.Sprintf("%s/%020d", tenant, seq) }

// Shown is what an auditor sees of an entry. It must hold no secret.
type Shown struct {
	// Tenant's auditor sees it. If it is empty, every tenant's does.
	Tenant, Name string
	// Value is nil for an entry that no auditor sees.
	Value any
}

type audited struct {
	kind api.ChangeKind
	show func(id string, value any) Shown
}

var audits = map[string]audited{}

// Audited records every change to what show gives of an entry, whoever writes it. Call it only to
// initialise a package variable.
func (k Kind[T]) Audited(kind api.ChangeKind, show func(id string, value *T) Shown) Kind[T] {
	audits[k.name] = audited{kind, func(id string, value any) Shown { return show(id, value.(*T)) }}
	return k
}

// Audited is as a Kind's, for entries that are only ever added.
func (b Bulk[T]) Audited(kind api.ChangeKind, show func(id string, value *T) Shown) Bulk[T] {
	return Bulk[T](Kind[T](b).Audited(kind, show))
}

// IDDigits of a secret's hash are its id.
const IDDigits = 12

// showAPIKey leaves out the operator's keys.
func showAPIKey(hash string, key *APIKey) Shown {
	if key.Tenant == "" {
		return Shown{}
	}
	return Shown{key.Tenant, hash[:IDDigits], key}
}

// By says who makes the writes that follow.
func (tx *Tx) By(actor api.Actor) { tx.by = actor }

// Actor is who makes them.
func (tx *Tx) Actor() api.Actor { return tx.by }

// A noted change is waiting for its number.
type noted struct {
	api.Change
	part int
}

// note comes after an entry is put, or with a nil value deleted.
func (tx *Tx) note(kind, id string, value any) {
	audit, isAudited := audits[kind]
	if !isAudited {
		return
	}
	change := api.Change{At: tx.Now(), By: tx.by, Kind: audit.kind}
	encode := func(value any) []byte {
		if value == nil {
			return nil
		}
		shown := audit.show(id, value)
		if change.Tenant, change.Name = shown.Tenant, shown.Name; shown.Value == nil {
			return nil
		}
		encoded, err := json.Marshal(shown.Value, json.Deterministic(true))
		tx.err = errors.Join(tx.err, err)
		return encoded
	}
	old, _ := tx.snapshot.rows(kind).Get(id)
	if change.Before, change.After = encode(old.value), encode(value); !bytes.Equal(change.Before, change.After) {
		tx.noted = append(tx.noted, noted{change, len(tx.parts) - 1})
	}
}

// recordChanges numbers the noted changes, and adds each to its part.
func (tx *Tx) recordChanges() error {
	type counter struct {
		part   int
		tenant string
	}
	counts, written := map[string]uint64{}, map[counter]uint64{}
	for _, n := range tx.noted {
		if _, known := counts[n.Tenant]; !known {
			counts[n.Tenant], _ = changeCounts.Read(tx, n.Tenant+"/")
		}
		counts[n.Tenant]++
		n.Seq, written[counter{n.part, n.Tenant}] = counts[n.Tenant], counts[n.Tenant]
		changes.putIn(tx, &tx.parts[n.part], changeID(n.Tenant, n.Seq), &n.Change)
	}
	for at, count := range written {
		changeCounts.putIn(tx, &tx.parts[at.part], at.tenant+"/", &count)
	}
	return tx.err
}

// Changes returns a page of a tenant's changes or, for the empty tenant, of those that concern all.
func (c *Catalog) Changes(ctx context.Context, tenant string, after uint64) (*api.ChangePage, error) {
	page := &api.ChangePage{Next: after}
	err := changes.Each(ctx, c, changeID(tenant, after+1), changeID(tenant, after+changesPage+2), func(_ string, change *api.Change) {
		if page.More = len(page.Changes) == changesPage; !page.More {
			page.Changes, page.Next = append(page.Changes, *change), change.Seq
		}
	})
	return page, err
}

package catalog

import (
	"cmp"
	"context"
	"errors"
	"slices"
)

// A tenant's closure and its countries share an entry with its other settings, so a late list's copy of that may be passed over.
const (
	closures       = Redo[closure]("closure")
	countryChanges = Redo[countryChange]("countries")
)

type closure struct {
	Tenant string `json:"tenant"`
	// Closed is false if the tenant was opened again.
	Closed bool `json:"closed"`
}

type countryChange struct {
	Tenant string    `json:"tenant"`
	From   Countries `json:"from,omitempty"`
	To     Countries `json:"to,omitempty"`
}

func listTenants(tx *Tx, writes []Write[Tenant]) {
	listRetentions(tx, writes)
	for _, w := range writes {
		before, after := cmp.Or(w.Before, &Tenant{}), cmp.Or(w.After, &Tenant{})
		if after.Closed != before.Closed {
			closures.List(tx, closure{w.ID, after.Closed}, "closed or opened the tenant %s", w.ID)
		}
		if !slices.Equal(after.Countries, before.Countries) {
			countryChanges.List(tx, countryChange{w.ID, before.Countries, after.Countries}, "set the countries of %s", w.ID)
		}
	}
}

// RedoTenants makes again the closures and the changes of countries that a recovery has lost.
func (c *Catalog) RedoTenants(ctx context.Context) error {
	return errors.Join(closures.Run(ctx, c, redoClosure), countryChanges.Run(ctx, c, redoCountries))
}

// redoClosure goes by the tenant's last lost change. It opens no tenant, since the operator may have closed it again.
func redoClosure(tx *Tx, lost closure) error {
	for _, later := range closures.Waiting(tx.snapshot) {
		if later.Tenant == lost.Tenant {
			lost = later
		}
	}
	if tenant, found := Tenants.Read(tx, lost.Tenant); found && lost.Closed && !tenant.Closed {
		tenant.Closed = true
		Tenants.Put(tx, lost.Tenant, tenant)
	}
	return nil
}

// redoCountries goes by the tenant's last lost change too, unless the operator has set other countries since. It lifts no limit.
func redoCountries(tx *Tx, lost countryChange) error {
	for _, later := range countryChanges.Waiting(tx.snapshot) {
		if later.Tenant == lost.Tenant {
			lost.To = later.To
		}
	}
	tenant, found := Tenants.Read(tx, lost.Tenant)
	untouched := len(tenant.Countries) == 0 || slices.Equal(tenant.Countries, lost.From)
	if found && untouched && len(lost.To) > 0 && !slices.Equal(tenant.Countries, lost.To) {
		tenant.Countries = lost.To
		Tenants.Put(tx, lost.Tenant, tenant)
	}
	return nil
}

package coordinator

// This file resolves an ask's region, and gathers the terms that lie beside its border and its measurement.

import (
	"context"
	"encoding/hex"
	"errors"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/decision"
	"regioncheck/internal/protocol/signed"
)

// resolveRegion chooses an ask's region, and has its exclusion zones ready for the submission.
func (c *Coordinator) resolveRegion(ctx context.Context, tenant string, ask *api.Ask) error {
	if err := c.chooseRegion(ctx, tenant, ask); err != nil {
		return err
	}
	layer, _ := catalog.ZonesFor(c.Catalog.Snapshot(), tenant, ask.Region)
	if layer.Hash == "" || isServer(ask.Context) {
		return nil
	}
	_, err := c.zones(ctx, tenant, layer.Hash)
	return err
}

// chooseRegion sets the Region of an ask that lists several. Every name must be known, so that a misspelt one is found at once.
func (c *Coordinator) chooseRegion(ctx context.Context, tenant string, ask *api.Ask) error {
	if len(ask.Regions) == 0 {
		return nil
	}
	if err := web.NeedFresh(c.Catalog); err != nil {
		return err
	}
	chosen := ""
	for _, name := range ask.Regions {
		entry, err := c.regionFor(ctx, tenant, name)
		if err != nil {
			return err
		}
		if chosen != "" {
			continue
		}
		shape, err := c.Catalog.Shape(ctx, tenant, entry.Current())
		if err != nil {
			return err
		}
		if shape.Region.Contains(geo.Point(ask.Device.Position)) {
			chosen = name
		}
	}
	if chosen == "" {
		return api.Refuse(api.CodeOutsideRegions, "the device's position is in none of the regions")
	}
	ask.Region = chosen
	return nil
}

// extrasOf returns an ask's extra terms. A watched server has none: zones and re-checks are for people, and its key is Ed25519.
func (c *Coordinator) extrasOf(a *admitted, form sig.Form) (extras challenge.Extras, err error) {
	if isServer(a.Context) {
		return extras, nil
	}
	snapshot := c.Catalog.Snapshot()
	extras.KeyForm = form
	extras.Trigger = a.Trigger
	extras.Recheck = catalog.RecheckFor(snapshot, a.tenant, a.Region)
	if layer, _ := catalog.ZonesFor(snapshot, a.tenant, a.Region); layer.Hash != "" {
		extras.ZonesByDevice = a.ZonesByDevice
		if _, err := hex.Decode(extras.ZonesHash[:], []byte(layer.Hash)); err != nil {
			return extras, err
		}
	}
	if a.Device != nil {
		if !a.Device.MeasuredAt.IsZero() {
			extras.MeasuredMs = a.Device.MeasuredAt.UnixMilli()
		}
		for _, flag := range a.Device.Flags {
			extras.DeviceFlags |= 1 << slices.Index(challenge.DeviceFlags, flag)
		}
	}
	if a.Previous != "" {
		if extras.Origin, err = c.originOf(a); err != nil {
			return extras, err
		}
	}
	if !extras.HasExtras() {
		return extras, nil
	}
	return extras, challenge.ExtrasFeature.Require(snapshot.Version())
}

// originOf checks the previous verdict, although it can only add a doubt, since that doubt is signed and kept against the subject.
func (c *Coordinator) originOf(a *admitted) (*api.Origin, error) {
	previous, err := signed.Open[api.Claims](a.Previous, c.Keys.JWKS().Keys, api.VerdictType)
	if err != nil {
		return nil, api.Refuse(api.CodeBadPrevious, "previous is not a verdict that the service signed: %.200v", err)
	}
	if previous.Tenant != a.tenant || previous.Subject != a.Subject {
		return nil, api.Refuse(api.CodeBadPrevious, "previous is a verdict of another tenant or subject")
	}
	return decision.OriginOf(previous, a.now.Ms/1000), nil
}

func (c *Coordinator) zones(ctx context.Context, tenant, id string) (*region.Zones, error) {
	shape, err := c.Catalog.Shape(ctx, tenant, id)
	if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.CodeNotFound {
		return nil, web.Unavailable("a recovery of the service has lost this region's exclusion zones: upload them again")
	}
	if err != nil {
		return nil, err
	}
	return shape.Zones, nil
}

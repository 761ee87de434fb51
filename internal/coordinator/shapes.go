package coordinator

// This file finds the border and the exclusion zones that an ask is about. Given noWait, its functions return that
// context's error in place of waiting, or of doing more geometry than a batch may.

import (
	"context"
	"errors"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/geo"
)

// shapes are what a check is judged against. Both of its halves go by the same ones to tell whether it is intricate.
type shapes struct {
	border *catalog.Shape
	zones  *catalog.Shape // nil if there are none
}

// largest returns the shape with more points, which the work of a check grows with.
func (s shapes) largest() *catalog.Shape {
	if s.zones != nil && s.zones.Region.Points() > s.border.Region.Points() {
		return s.zones
	}
	return s.border
}

func (s shapes) intricate() bool { return intricate(s.largest().Region) }

// shapesOf chooses an ask's region, and returns its shapes. A watched server has no zones.
func (c *Coordinator) shapesOf(ctx context.Context, tenant string, ask *api.Ask) (found shapes, err error) {
	if err := c.chooseRegion(ctx, tenant, ask); err != nil {
		return found, err
	}
	found.border, err = c.borderOf(ctx, tenant, ask.Region)
	if err != nil || isServer(ask.Context) {
		return found, err
	}
	if layer, _ := catalog.ZonesFor(c.Catalog.Snapshot(), tenant, ask.Region); layer.Hash != "" {
		found.zones, err = c.zones(ctx, tenant, layer.Hash)
	}
	return found, err
}

// chooseRegion sets the Region of an ask that lists several. Every name must be known, so that a misspelt one is found at once.
// The whole list may look at as many edges as one plain border has. The rest of it is tested in the tenant's turns.
func (c *Coordinator) chooseRegion(ctx context.Context, tenant string, ask *api.Ask) error {
	if len(ask.Regions) == 0 {
		return nil
	}
	device, edgesLeft, chosen := geo.Point(ask.Device.Position), intricatePoints, ""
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
		var inside bool
		edgesLeft -= shape.Region.CostOfContains(device, edgesLeft)
		if edgesLeft >= 0 {
			inside = shape.Region.Contains(device)
		} else if err := inTurn(ctx, c.turns, turnWait, tenant, func() { inside = shape.Region.Contains(device) }); err != nil {
			return err
		}
		if inside {
			chosen = name
		}
	}
	if chosen == "" {
		return api.Refuse(api.CodeOutsideRegions, "the device's position is in none of the regions")
	}
	ask.Region = chosen
	return nil
}

func (c *Coordinator) borderOf(ctx context.Context, tenant, name string) (*catalog.Shape, error) {
	entry, err := c.regionFor(ctx, tenant, name)
	if err != nil {
		return nil, err
	}
	return c.Catalog.Shape(ctx, tenant, entry.Current())
}

func (c *Coordinator) zones(ctx context.Context, tenant, id string) (*catalog.Shape, error) {
	shape, err := c.Catalog.Shape(ctx, tenant, id)
	if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.CodeNotFound {
		return nil, web.Unavailable("a recovery of the service has lost this region's exclusion zones: upload them again")
	}
	return shape, err
}

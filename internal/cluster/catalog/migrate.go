package catalog

import (
	"context"
	"errors"

	"regioncheck/api"
	"regioncheck/internal/geo/region"
)

// MigrateRegions rewrites each region that notes no centre. 0.1.1 stored those, with all their versions and no size, and
// so did a withdrawal in 0.2.0. A restore can bring them back, so call it now and then.
func (c *Catalog) MigrateRegions(ctx context.Context) (err error) {
	for id, entry := range Regions.All(c.Snapshot(), "") {
		if entry.Centre == nil {
			err = errors.Join(err, c.Update(ctx, func(tx *Tx) error { return migrateRegion(tx, id) }))
		}
	}
	return err
}

func migrateRegion(tx *Tx, id string) error {
	entry, exists := Regions.Read(tx, id)
	if !exists || entry.Centre != nil {
		return nil
	}
	size := 0
	for _, version := range entry.Versions {
		encoded, err := tx.catalog.EncodedShape(tx.ctx, version.Hash)
		if err != nil {
			return err
		}
		size, entry.Centre = size+len(encoded), new(api.Point(region.CentreOf(encoded)))
	}
	earlier, current := entry.Versions[:len(entry.Versions)-1], entry.Versions[len(entry.Versions)-1:]
	entry.Versions = earlier
	entry.retire(tx, id)
	entry.Versions, entry.ShapeBytes = current, max(entry.ShapeBytes, size)
	Regions.Unlisted().Put(tx, id, entry)
	bordersAsOf.Put(tx, id, borderAsOf(tx, id))
	return nil
}

package catalog

import (
	"context"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

// The lists have a copy of each layer of zones and of its versions, but only of a small shape. So each upload is also
// listed by its RegionID, and a recovery looks for the shapes.
const zoneUploads = Redo[string]("zones")

var errZonesLost = api.RetryLater(api.CodeUnavailable, time.Second,
	"a recovery of the service has lost this region's exclusion zones: if this lasts, upload them again")

func listZones(tx *Tx, writes []Write[ZoneLayer]) {
	for _, w := range writes {
		zoneUploads.List(tx, w.ID, "changed the zones of the region %s", strings.TrimPrefix(w.ID, "/"))
	}
}

// zonesLost reports whether a tenant's zones in a region, or the shared ones, may have lost their shape in a recovery.
func (s *Snapshot) zonesLost(tenant, name string) bool {
	return slices.ContainsFunc([]string{RegionID(tenant, name), RegionID("", name)}, func(id string) bool {
		return zoneLayers.IsLost(s, id) || slices.Contains(zoneUploads.Waiting(s), id)
	})
}

// RedoZones marks the zones whose shape a recovery has lost. It forgets such versions, which no verdict that was kept can name.
func (c *Catalog) RedoZones(ctx context.Context) error {
	return zoneUploads.Run(ctx, c, func(tx *Tx, id string) error {
		lacks := func(hash string) bool {
			_, stored := shapes.Read(tx, hash)
			return !stored
		}
		layer, _ := zoneLayers.Read(tx, id)
		if layer.Hash != "" && lacks(layer.Hash) {
			zoneLayers.Lose(tx, id, "the zones %.12s of the region %s, where asks are refused: run 'regioncheck region zones upload' again",
				layer.Hash, strings.TrimPrefix(id, "/"))
		} else {
			zoneLayers.Mend(tx, id)
		}
		if join, joined := zoneJoins.Read(tx, id); joined && lacks(join.Joined) {
			zoneJoins.Unlisted().Delete(tx, id) // JoinZones makes it again.
		}
		return zoneVersions.Each(ctx, c, id+"/", id+"/"+ledger.LastKey, func(number string, v *api.RegionVersion) {
			if lacks(v.Hash) {
				zoneVersions.Unlisted().Delete(tx, number)
			}
		})
	})
}

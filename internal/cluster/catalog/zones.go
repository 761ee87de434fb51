package catalog

// This file has what lies beside a region's border: its exclusion zones and its rule for re-checks. Neither is part of the
// region's hash, so changing one fails no verdict that is still fresh. Both go by the region's name, and a tenant may
// have its own for a shared region.

import (
	"cmp"
	"context"
	"crypto/sha256"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/ledger"
)

var (
	// Rechecks are kept by RegionID.
	Rechecks = NewKind[api.Recheck]("recheck").WithQuota(Quota{What: "rules for re-checks", Each: 1000, All: 20_000}).
			Audited(api.ChangeRecheck, showRecheck)
	// zoneLayers are kept by RegionID. A recovery puts the latest back. If it has lost that one's shape, asks are
	// refused until the file is uploaded again.
	zoneLayers = NewKind[ZoneLayer]("zonelayer").AlsoListedAs(listZones).WithQuota(Quota{What: "regions with zones", Each: 1000, All: 20_000}).
			Audited(api.ChangeZones, showZones)
	// zoneVersions are kept by RegionID and number.
	zoneVersions = NewBulk[api.RegionVersion]("zoneversion")
)

// ZoneLayer is the state of a region's exclusion zones.
type ZoneLayer struct {
	// Hash is the version in use, which has Count zones. It is empty once the zones are removed.
	Hash  string `json:"hash,omitzero"`
	Count int    `json:"count,omitzero"`
	// Versions counts the uploads, and ShapeBytes is their size.
	Versions   int `json:"versions"`
	ShapeBytes int `json:"shape_bytes"`
}

func showRecheck(id string, rule *api.Recheck) Shown {
	tenant, name, _ := strings.Cut(id, "/")
	return Shown{tenant, name, rule}
}

func showZones(id string, layer *ZoneLayer) Shown {
	tenant, name, _ := strings.Cut(id, "/")
	if layer.Hash == "" {
		return Shown{tenant, name, nil}
	}
	return Shown{tenant, name, map[string]string{"hash": layer.Hash}}
}

// RecheckFor returns the tenant's own rule for a region, or else the shared one, or else the zero value.
func RecheckFor(s *Snapshot, tenant, name string) api.Recheck {
	if s.rows(Rechecks.name).Len() == 0 {
		return api.Recheck{}
	}
	for _, owner := range [...]string{tenant, ""} {
		if rule, ok := Rechecks.Get(s, RegionID(owner, name)); ok {
			return *rule
		}
	}
	return api.Recheck{}
}

// ZonesFor returns the zones that apply to a tenant's checks in a region, or the zero value. Those are its own and the
// shared ones, joined if it has both. Until they have been joined it returns its own, and ZonesHash refuses asks.
func ZonesFor(s *Snapshot, tenant, name string) (_ ZoneLayer, owner string) {
	own, shared := layersOf(s, tenant, name)
	if own.Hash == "" {
		return shared, ""
	}
	if joined, ready := joinOf(s, RegionID(tenant, name), own, shared); ready {
		return own.joinedAs(joined, shared), tenant
	}
	return own, tenant
}

// ZonesHash returns the version of the zones that a new challenge must name, which is empty if there are none.
func ZonesHash(s *Snapshot, tenant, name string) (string, error) {
	own, shared := layersOf(s, tenant, name)
	if own.Hash == "" || shared.Hash == "" {
		return cmp.Or(own.Hash, shared.Hash), nil
	}
	if joined, ready := joinOf(s, RegionID(tenant, name), own, shared); ready {
		return joined, nil
	}
	return "", errNotJoined
}

func layersOf(s *Snapshot, tenant, name string) (own, shared ZoneLayer) {
	if s.rows(zoneLayers.name).Len() == 0 {
		return own, shared
	}
	if layer, ok := zoneLayers.Get(s, RegionID(tenant, name)); ok && tenant != "" {
		own = *layer
	}
	if layer, ok := zoneLayers.Get(s, RegionID("", name)); ok && layer.Hash != "" {
		shared = *layer
	}
	return own, shared
}

// PutZones makes encoded, which has count zones, a region's current ones. It returns the zones that then apply, as
// ZonesFor will, and the versions that it has added.
func PutZones(tx *Tx, id string, encoded []byte, count int) (inUse ZoneLayer, added []api.RegionVersion, _ error) {
	hash := ShapeID(sha256.Sum256(encoded))
	layer, _ := zoneLayers.Read(tx, id)
	if err := storeShape(tx, id, hash, encoded); err != nil {
		return inUse, nil, err
	}
	if _, lost := lostEntries.Read(tx, lostID(zoneLayers.key(id))); lost || layer.Hash != hash {
		zoneLayers.Mend(tx, id)
		layer.Hash, layer.Count = hash, count
		added = append(added, layer.addVersion(tx, id, hash, len(encoded)))
	}
	inUse, joined, err := layer.join(tx, id, encoded)
	return inUse, append(added, joined...), err
}

// addVersion counts a stored shape among the layer's versions, which makes it visible to the layer's owner.
func (l *ZoneLayer) addVersion(tx *Tx, id, hash string, size int) api.RegionVersion {
	version := api.RegionVersion{Hash: hash, CreatedAt: tx.Now()}
	l.Versions++
	l.ShapeBytes += size
	zoneVersions.Put(tx, versionID(id, l.Versions), version)
	zoneLayers.Put(tx, id, *l)
	return version
}

// RemoveZones takes a region's zones out of use, and reports whether it had any. Their versions stay, as verdicts name them.
func RemoveZones(tx *Tx, id string) bool {
	layer, _ := zoneLayers.Read(tx, id)
	lostEntries.Read(tx, lostID(zoneLayers.key(id)))
	if layer.Hash != "" {
		zoneLayers.Mend(tx, id)
		zoneLayers.Put(tx, id, ZoneLayer{Versions: layer.Versions, ShapeBytes: layer.ShapeBytes})
	}
	return layer.Hash != ""
}

// ZoneVersions returns every version of the zones of the regions whose ids start with prefix. Each region's oldest is first.
func (c *Catalog) ZoneVersions(ctx context.Context, prefix string) (versions []api.RegionVersion, _ error) {
	err := zoneVersions.Each(ctx, c, prefix, prefix+ledger.LastKey, func(_ string, v *api.RegionVersion) { versions = append(versions, *v) })
	return versions, err
}

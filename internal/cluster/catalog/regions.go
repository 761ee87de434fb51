package catalog

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
)

var (
	// Regions are kept by RegionID.
	Regions = NewKind[Region]("region").WithQuota(Quota{What: "regions", Each: 1000, All: 20_000})
	// earlierVersions are kept by RegionID and number, so an upload writes none of them again.
	earlierVersions = NewBulk[RegionVersion]("regionversion")
)

const (
	// maxTenantBytes bounds all versions of all of one tenant's regions. None can be deleted, as verdicts name them.
	maxTenantBytes = 256 << 20
	// versionOverhead is what a version is charged beyond its shape.
	versionOverhead = 4 << 10
)

// RegionID is the id of a tenant's region, or with an empty tenant of one that all tenants share.
func RegionID(tenant, name string) string { return tenant + "/" + name }

// Region is a named region. New challenges use its last version.
type Region struct {
	// Versions are its last, and Earlier counts those before them. 0.1.1 kept them all here.
	Versions []RegionVersion `json:"versions"`
	Earlier  int             `json:"earlier,omitzero"`
	// ShapeBytes is the size of its versions' shapes, and Centre is the last one's. 0.1.1 noted neither.
	ShapeBytes int        `json:"shape_bytes,omitzero"`
	Centre     *api.Point `json:"centre,omitzero"`
}

// RegionVersion is one upload of a region.
type RegionVersion struct {
	Hash    string    `json:"hash"`
	Created time.Time `json:"created"`
}

// Current returns the hash of the last version.
func (r *Region) Current() string { return r.Versions[len(r.Versions)-1].Hash }

// RegionFor returns the tenant's own region of that name, or else the shared one.
func RegionFor(s *Snapshot, tenant, name string) (*Region, bool) {
	if own, ok := Regions.Get(s, RegionID(tenant, name)); ok {
		return own, true
	}
	return Regions.Get(s, RegionID("", name))
}

// NoRegion is the refusal of a name that RegionFor does not know.
func NoRegion(name string) error {
	return api.Refuse(api.CodeUnknownRegion, "there is no region %.80q: 'regioncheck region list' shows those that there are", name)
}

// PutRegion makes shape the region's current version, unless it already is.
func PutRegion(tx *Tx, id string, shape *region.Region, now time.Time) error {
	hash := ShapeID(shape.Hash())
	entry, exists := Regions.Read(tx, id)
	if exists && entry.Current() == hash {
		return nil
	}
	encoded := shape.Encode()
	if tenant, _, _ := strings.Cut(id, "/"); tenant != "" && regionBytes(tx.snapshot, tenant)+len(encoded) > maxTenantBytes {
		return api.Refuse(api.CodeTooLarge, "a tenant's regions, with all their versions, take at most %d MiB", maxTenantBytes>>20)
	}
	for _, version := range entry.Versions {
		earlierVersions.Put(tx, fmt.Sprintf("%s/%09d", id, entry.Earlier), version)
		entry.Earlier++
	}
	entry.Versions = []RegionVersion{{Hash: hash, Created: now}}
	entry.ShapeBytes, entry.Centre = entry.ShapeBytes+len(encoded), new(api.Point(shape.Centre()))
	Regions.Put(tx, id, entry)
	if _, stored := shapes.Read(tx, hash); !stored {
		shapes.Put(tx, hash, storedShape{Encoded: encoded})
	}
	return nil
}

func regionBytes(s *Snapshot, tenant string) (total int) {
	for _, entry := range Regions.All(s, RegionID(tenant, "")) {
		total += entry.ShapeBytes + versionOverhead*(entry.Earlier+len(entry.Versions))
	}
	return total
}

// Histories returns every version, the oldest first, of each region whose id starts with prefix.
func (c *Catalog) Histories(ctx context.Context, s *Snapshot, prefix string) (map[string][]RegionVersion, error) {
	histories := map[string][]RegionVersion{}
	err := earlierVersions.Each(ctx, c, prefix, prefix+ledger.LastKey, func(key string, version *RegionVersion) {
		id := key[:strings.LastIndex(key, "/")]
		if entry, ok := Regions.Get(s, id); ok && len(histories[id]) < entry.Earlier {
			histories[id] = append(histories[id], *version)
		}
	})
	for id, entry := range Regions.All(s, prefix) {
		histories[id] = slices.Concat(histories[id], entry.Versions)
	}
	return histories, err
}

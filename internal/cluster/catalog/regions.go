package catalog

import (
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo/region"
)

var (
	// Regions are kept by RegionID.
	Regions = NewKind[Region]("region")
	// Shapes are kept by their hash in hexadecimal. None is ever changed or removed, as verdicts name them.
	Shapes = NewKind[Shape]("shape")
)

// RegionID is the id of a tenant's region, or with an empty tenant of one that all tenants share.
func RegionID(tenant, name string) string { return tenant + "/" + name }

// Region is the history of a named region. New challenges use the last version.
type Region struct {
	Versions []RegionVersion `json:"versions"`
}

// RegionVersion is one upload of a region.
type RegionVersion struct {
	Hash    string    `json:"hash"`
	Created time.Time `json:"created"`
}

// Current returns the hash of the last version.
func (r *Region) Current() string { return r.Versions[len(r.Versions)-1].Hash }

// Decode returns the geometry of the last version.
func (r *Region) Decode(s *Snapshot) (*region.Region, error) {
	shape, ok := Shapes.Get(s, r.Current())
	if !ok {
		return nil, fmt.Errorf("the catalog lacks the shape %s", r.Current())
	}
	return shape.Region()
}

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
func PutRegion(tx *Tx, id string, shape *region.Region, now time.Time) Region {
	hash := ShapeID(shape.Hash())
	entry, exists := Regions.Read(tx, id)
	if exists && entry.Current() == hash {
		return entry
	}
	entry.Versions = append(slices.Clone(entry.Versions), RegionVersion{Hash: hash, Created: now})
	Regions.Put(tx, id, entry)
	if _, stored := Shapes.Get(tx.Snapshot(), hash); !stored {
		Shapes.Put(tx, hash, Shape{Encoded: shape.Encode()})
	}
	return entry
}

// ShapeID is the id in Shapes of the region with that hash.
func ShapeID(hash [32]byte) string { return hex.EncodeToString(hash[:]) }

// Shape is the geometry of one version of a region.
type Shape struct {
	Encoded []byte `json:"encoded"`

	decode sync.Once
	region *region.Region
	err    error
}

// Region decodes the shape on first use, so that old versions cost only their bytes.
func (s *Shape) Region() (*region.Region, error) {
	s.decode.Do(func() { s.region, s.err = region.Decode(s.Encoded) })
	return s.region, s.err
}

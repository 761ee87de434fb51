package catalog

import (
	"context"
	"encoding/hex"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/internal/ledger"
)

// shapes are kept by their hash in hexadecimal. None is ever changed or removed, as verdicts name them.
// A large one goes on in parts, whose ids add a slash and a number.
var shapes = NewBulk[storedShape]("shape")

type storedShape struct {
	Encoded []byte `json:"encoded"`
}

const (
	// partBytes is fixed for ever, since a repeated upload must overwrite each part with the same bytes.
	partBytes = 128 << 10
	// decodedBytes bounds the shapes that are kept decoded. Each is charged planBytes for its Plan.
	decodedBytes = 768 << 20
	planBytes    = 1 << 20
	// planTime is charged with each decoding, for the planning that follows on the path of checks.
	planTime = 50 * time.Millisecond
)

var decodingLimits = fair.Limits{Each: 1, All: 2, Cores: 0.25, Burst: 10 * time.Second}

// ShapeID is the id of the shape with that hash.
func ShapeID(hash [32]byte) string { return hex.EncodeToString(hash[:]) }

// Shape is the decoded geometry of one version of a region.
type Shape struct {
	Region *region.Region
	// Zones is set if the shape is of exclusion zones. Region is then their union.
	Zones *region.Zones
	// Plan is for what the coordinator works out from the region, so that both are dropped together.
	Plan atomic.Value
	// JudgeTime is the CPU time, in nanoseconds, that judging a check against it has lately taken, or 0 if that is not known.
	JudgeTime atomic.Int64

	holding *fair.Holding
}

type shapeCache struct {
	room     *fair.Pool
	decoding *fair.Turns
	decoded  sync.Map // by id
	anchors  sync.Map // by region
}

// putShape stores a shape, unless it is there. Its start is saved last, so a shape that is found is whole.
// Only if copied is set does it go in the lists.
func putShape(tx *Tx, id string, encoded []byte, copied bool) {
	if _, stored := shapes.Read(tx, id); stored {
		return
	}
	parts := slices.Collect(slices.Chunk(encoded, partBytes))
	for i, part := range parts[1:] {
		shapes.Unlisted().Put(tx, fmt.Sprintf("%s/%04d", id, i+1), storedShape{part})
		tx.Cut()
	}
	if copied {
		shapes.Put(tx, id, storedShape{parts[0]})
	} else {
		shapes.Unlisted().Put(tx, id, storedShape{parts[0]})
	}
}

// EncodedShape returns a shape as it is stored.
func (c *Catalog) EncodedShape(ctx context.Context, id string) ([]byte, error) {
	var encoded []byte
	err := shapes.Each(ctx, c, id, id+"/"+ledger.LastKey, func(part string, stored *storedShape) {
		if part == id || encoded != nil {
			encoded = append(encoded, stored.Encoded...)
		}
	})
	if err == nil && encoded == nil {
		err = api.Refuse(api.CodeNotFound, "no version of a region has the hash %.80q", id)
	}
	return encoded, err
}

// CachedShape returns a shape if that takes no waiting.
func (c *Catalog) CachedShape(id string) (*Shape, bool) {
	known, ok := c.shapes.decoded.Load(id)
	if !ok {
		return nil, false
	}
	shape := known.(*Shape)
	shape.holding.Touch()
	return shape, true
}

// ErrLargeRegions is the refusal of a tenant whose turn to have a shape decoded has not come in time.
var ErrLargeRegions = api.RetryLater(api.CodeOverloaded, time.Second, "this tenant uses more large regions than a coordinator keeps ready")

// Shape returns a shape. If it must be fetched and decoded, that is in the tenant's turn and room.
func (c *Catalog) Shape(ctx context.Context, tenant, id string) (*Shape, error) {
	if shape, ok := c.CachedShape(id); ok {
		return shape, nil
	} else if err := ctx.Err(); err != nil {
		return nil, err
	}
	end, err := c.shapes.decoding.Take(ctx, tenant)
	if err != nil {
		return nil, ErrLargeRegions
	}
	defer end()
	if shape, ok := c.CachedShape(id); ok {
		return shape, nil
	}
	encoded, err := c.EncodedShape(ctx, id)
	if err != nil {
		return nil, err
	}
	shape, err := decodeShape(encoded)
	if err != nil {
		return nil, err
	}
	c.shapes.decoding.Charge(tenant, planTime)
	var ready sync.Mutex // An eviction waits until the shape is there to be dropped.
	ready.Lock()
	shape.holding = c.shapes.room.Hold(tenant, func() {
		ready.Lock()
		defer ready.Unlock()
		c.shapes.decoded.CompareAndDelete(id, shape)
		shape.holding.Release()
	})
	known, twice := c.shapes.decoded.LoadOrStore(id, shape)
	ready.Unlock()
	if twice || !shape.holding.Grow(int64(shape.footprint())+planBytes) {
		c.shapes.decoded.CompareAndDelete(id, shape)
		shape.holding.Release()
	}
	return known.(*Shape), nil
}

func decodeShape(encoded []byte) (*Shape, error) {
	if !region.IsZones(encoded) {
		border, err := region.Decode(encoded)
		return &Shape{Region: border}, err
	}
	zones, err := region.DecodeZones(encoded)
	if err != nil {
		return nil, err
	}
	return &Shape{Region: zones.Union(), Zones: zones}, nil
}

func (s *Shape) footprint() int {
	if s.Zones != nil {
		return s.Zones.Footprint()
	}
	return s.Region.Footprint()
}

// Shape is Catalog.Shape within a change.
func (tx *Tx) Shape(tenant, id string) (*Shape, error) { return tx.catalog.Shape(tx.ctx, tenant, id) }

// Centre returns the centre of a region's last version, and decodes no border for it.
func (s *Snapshot) Centre(r *Region) (geo.Point, error) {
	if r.Centre == nil {
		return geo.Point{}, api.RetryLater(api.CodeUnavailable, time.Second, "a region that an earlier release stored is being rewritten")
	}
	return geo.Point(*r.Centre), nil
}

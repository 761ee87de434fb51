package catalog

// A tenant's zones add to the shared ones, and never hide them. A challenge names one version of zones, so the two are
// joined into one stored shape, which counts among the tenant's versions. A tenant's upload does that at once. After the
// operator's, each tenant's asks get retry-later until JoinZones has done it for that tenant.

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/geo/region"
)

// zoneJoins are kept by the tenant's RegionID. One that a recovery has lost is made again.
var zoneJoins = NewKind[zoneJoin]("zonejoin").Unlisted()

// A zoneJoin says which shape is the join of two others. It counts only while both are current.
type zoneJoin struct {
	Own    string `json:"own"`
	Shared string `json:"shared"`
	Joined string `json:"joined"`
}

var errNotJoined = api.RetryLater(api.CodeUnavailable, time.Second,
	"this region's own and shared exclusion zones are being joined: if that lasts, a recovery has lost some, which must be uploaded again")

func joinOf(s *Snapshot, id string, own, shared ZoneLayer) (hash string, ready bool) {
	if own.Hash == shared.Hash {
		return own.Hash, true
	}
	join, found := zoneJoins.Get(s, id)
	if !found || join.Own != own.Hash || join.Shared != shared.Hash {
		return "", false
	}
	return join.Joined, true
}

func (l *ZoneLayer) joinedAs(hash string, shared ZoneLayer) ZoneLayer {
	joined := *l
	if hash != l.Hash {
		joined.Hash = hash
		joined.Count += shared.Count
	}
	return joined
}

// join stores the join of a layer, whose shape is encoded, with any shared zones. Its results are those of PutZones.
// The tenant's room does not limit it, or a full one would keep the operator's change from its checks.
func (l *ZoneLayer) join(tx *Tx, id string, encoded []byte) (inUse ZoneLayer, added []api.RegionVersion, _ error) {
	tenant, name, _ := strings.Cut(id, "/")
	if tenant == "" {
		return *l, nil, nil
	}
	shared, _ := zoneLayers.Read(tx, RegionID("", name))
	if shared.Hash == "" || shared.Hash == l.Hash {
		return *l, nil, nil
	}
	sharedEncoded, err := tx.catalog.EncodedShape(tx.ctx, shared.Hash)
	if err != nil {
		return inUse, nil, err
	}
	both, err := region.JoinZones(sharedEncoded, encoded)
	if err != nil {
		return inUse, nil, err
	}
	join := zoneJoin{Own: l.Hash, Shared: shared.Hash, Joined: ShapeID(sha256.Sum256(both))}
	putShape(tx, join.Joined, both, isListedShape(tx, tenant, both))
	if before, _ := zoneJoins.Read(tx, id); before != join {
		zoneJoins.Put(tx, id, join)
		added = append(added, l.addVersion(tx, id, join.Joined, len(both)))
	}
	return l.joinedAs(join.Joined, shared), added, nil
}

// JoinZones joins every tenant's zones that await it. An upload of shared zones, an earlier release or a recovery leaves
// such, so call it now and then. One tenant's failure holds up no other.
func (c *Catalog) JoinZones(ctx context.Context) (failures error) {
	for id := range zoneLayers.All(c.Snapshot(), "") {
		if !awaitsJoin(c.Snapshot(), id) {
			continue
		}
		err := c.Update(ctx, func(tx *Tx) error {
			tx.Exempt()
			layer, _ := zoneLayers.Read(tx, id)
			if !awaitsJoin(tx.snapshot, id) {
				return nil
			}
			encoded, err := c.EncodedShape(ctx, layer.Hash)
			if err == nil {
				_, _, err = layer.join(tx, id, encoded)
			}
			return err
		})
		if err != nil {
			failures = errors.Join(failures, fmt.Errorf("%s: %w", id, err))
		}
	}
	return failures
}

func awaitsJoin(s *Snapshot, id string) bool {
	tenant, name, _ := strings.Cut(id, "/")
	_, err := ZonesHash(s, tenant, name)
	return errors.Is(err, errNotJoined)
}

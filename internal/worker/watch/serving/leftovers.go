package serving

// Releases up to 0.7.0 kept a record of each refusal, and of the addresses that agents call. Nothing reads those now.

import (
	"context"

	"regioncheck/internal/base/version"
	"regioncheck/internal/cluster/catalog"
)

// leftoversAtOnce is how many rows one change deletes.
const leftoversAtOnce = 1000

var (
	dropsLeftovers = version.Since(version.V4, "the record of refused agents is deleted")

	leftovers = []catalog.Kind[struct{}]{
		catalog.NewKind[struct{}]("fleetlost").Unlisted(), catalog.NewKind[struct{}]("fleetrefused").Unlisted(),
		catalog.NewKind[struct{}]("fleetentrance").Unlisted(), catalog.NewKind[struct{}]("fleetanswer").Unlisted(),
	}
)

// dropLeftovers deletes some, once no such release can be running.
func (p *Recorder) dropLeftovers(ctx context.Context) error {
	snapshot := p.Catalog.Snapshot()
	for _, kind := range leftovers {
		if !dropsLeftovers.On(snapshot.Version()) || kind.Count(snapshot, "") == 0 {
			continue
		}
		return p.Catalog.Update(ctx, func(tx *catalog.Tx) error {
			room := leftoversAtOnce
			for id := range kind.All(tx.Snapshot(), "") {
				kind.Delete(tx, id)
				room--
				if room == 0 {
					break
				}
			}
			return nil
		})
	}
	return nil
}

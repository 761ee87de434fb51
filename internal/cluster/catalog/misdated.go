package catalog

import (
	"context"
	"time"
)

const (
	// MisdatedBy is how far behind the verifiers' clocks the ledger's time may be, and still count as a verdict's date.
	MisdatedBy = time.Minute
	// misdatedFor is how long one entry served while the clocks stayed wrong.
	misdatedFor = time.Hour
)

// MisdatedDays are kept by their dates. Releases up to 0.7.0 added them. Later ones save no verdict on such a day.
var MisdatedDays = NewKind[MisdatedDay]("misdated").Unlisted()

// A MisdatedDay is one on which the ledger's time was behind other clocks, so that its verdicts may be younger than they seem.
type MisdatedDay struct {
	Day time.Time `json:"day"`
	// SavedBy is the latest time at which a verdict of that date may have been saved.
	SavedBy time.Time `json:"saved_by"`
}

// SettleDates takes a time that all clocks agree on. No verdict was saved after it, whatever clocks that were ahead have said.
func (c *Catalog) SettleDates(ctx context.Context, now time.Time) error {
	for id, noted := range MisdatedDays.All(c.Snapshot(), "") {
		if noted.SavedBy.Sub(now) <= 2*misdatedFor {
			continue
		}
		if err := c.Update(ctx, func(tx *Tx) error {
			MisdatedDays.Put(tx, id, MisdatedDay{Day: noted.Day, SavedBy: now.Add(misdatedFor).UTC()})
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

package catalog

import (
	"context"
	"strings"
	"time"

	"regioncheck/internal/ledger"
)

const (
	// MisdatedBy is how far behind the verifiers' clocks the ledger's time may be, and still count as a verdict's date.
	MisdatedBy = time.Minute
	// misdatedFor is how long one entry serves while the clocks stay wrong.
	misdatedFor = time.Hour
)

// MisdatedDays are kept by their dates.
var MisdatedDays = NewKind[MisdatedDay]("misdated").Unlisted()

// A MisdatedDay is one on which the ledger's time was behind other clocks, so that its verdicts may be younger than they seem.
type MisdatedDay struct {
	Day time.Time `json:"day"`
	// SavedBy is the latest time at which a verdict of that date may have been saved.
	SavedBy time.Time `json:"saved_by"`
}

// NoteDate returns nil once a verdict may be saved at the ledger's time: either that is not behind the date by other
// clocks, or the catalog says that it is.
func (c *Catalog) NoteDate(ctx context.Context, ledgerTime, date time.Time) error {
	if date.Sub(ledgerTime) <= MisdatedBy {
		return nil
	}
	for _, at := range []time.Time{ledgerTime, ledgerTime.Add(MisdatedBy)} { // The save may end after midnight.
		day := at.UTC().Truncate(24 * time.Hour)
		id := day.Format(time.DateOnly)
		if noted, found := MisdatedDays.Get(c.Snapshot(), id); found && noted.SavedBy.Sub(date) > MisdatedBy {
			continue
		}
		if err := c.Update(ctx, func(tx *Tx) error {
			if noted, _ := MisdatedDays.Read(tx, id); noted.SavedBy.Sub(date) <= MisdatedBy {
				MisdatedDays.Put(tx, id, MisdatedDay{Day: day, SavedBy: date.Add(misdatedFor).UTC()})
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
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

// NotesADate reports whether a change is one of NoteDate's, which are made because clocks disagree.
func NotesADate(txn ledger.Txn) bool {
	return len(txn.Put) == 1 && strings.HasPrefix(txn.Put[0].Key, MisdatedDays.key(""))
}

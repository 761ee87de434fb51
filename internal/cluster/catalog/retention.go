package catalog

import (
	"cmp"
	"slices"
	"time"
)

// Retentions are listed by their meaning, since a period shares its entry with the tenant's other settings.
const Retentions = Redo[Retention]("retention")

// A Retention is a change of a tenant's period.
type Retention struct {
	Tenant string `json:"tenant"`
	// Replaces is when the period before it was set.
	Replaces time.Time `json:"replaces,omitzero"`
	Days     uint32    `json:"days"`
	Set      time.Time `json:"set"`
}

func listRetentions(tx *Tx, writes []Write[Tenant]) {
	for _, w := range writes {
		before, after := cmp.Or(w.Before, &Tenant{}), cmp.Or(w.After, &Tenant{})
		if after.RetentionDays != before.RetentionDays || !after.RetentionSet.Equal(before.RetentionSet) {
			set := Retention{Tenant: w.ID, Replaces: before.RetentionSet, Days: after.RetentionDays, Set: after.RetentionSet}
			Retentions.List(tx, set, "set the retention period of %s to %d days", w.ID, set.Days)
		}
		tx.Describe("added or changed the tenant %s", w.ID)
	}
}

// RetentionsRedone are kept by tenant. Each is when a list last brought it a period.
var RetentionsRedone = NewKind[time.Time]("retentionredone").Unlisted()

// RetentionRedone returns that time, or now while such a period waits to be set.
func (s *Snapshot) RetentionRedone(tenant string, now time.Time) time.Time {
	if slices.ContainsFunc(Retentions.Waiting(s), func(r Retention) bool { return r.Tenant == tenant }) {
		return now
	} else if at, found := RetentionsRedone.Get(s, tenant); found {
		return *at
	}
	return time.Time{}
}

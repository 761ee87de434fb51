package api

import (
	"cmp"
	"fmt"
)

// Usage counts a tenant's saved verdicts.
type Usage struct {
	// Days are in order. One with no verdict is left out.
	Days []DayUsage `json:"days"`
	// Complete says that every verdict which was returned before the request is counted, and that nothing puts its day in doubt.
	Complete bool `json:"complete"`
	// More says that verdicts are still being counted, so ask again.
	More   bool         `json:"more,omitzero"`
	Doubts []UsageDoubt `json:"doubts,omitempty"`
}

// A UsageDoubt is why the counts of some days may be wrong.
type UsageDoubt struct {
	Cause UsageCause `json:"cause"`
	// Both days are included. FirstDay is empty if it is not known.
	FirstDay string `json:"first_day,omitzero"`
	LastDay  string `json:"last_day"`
}

// UsageCause is that of a UsageDoubt.
type UsageCause string

// The causes of a UsageDoubt. Only UsageUnreadable can pass.
const (
	UsageExpired    UsageCause = "expired"
	UsageUnreadable UsageCause = "unreadable"
	UsageMisdated   UsageCause = "misdated"
)

func (d UsageDoubt) String() string {
	why := map[UsageCause]string{
		UsageExpired:    "lack verdicts that expired before they were counted",
		UsageUnreadable: "lack verdicts that cannot be read from the archive",
		UsageMisdated:   "may have verdicts in the wrong day, since the service's clocks were wrong",
	}
	return fmt.Sprintf("the counts from %s to %s %s", cmp.Or(d.FirstDay, "the start"), d.LastDay, cmp.Or(why[d.Cause], "may be wrong"))
}

// DayUsage counts the verdicts that were saved on one day, in UTC.
type DayUsage struct {
	// Day is YYYY-MM-DD.
	Day      string             `json:"day"`
	Outcomes map[Outcome]uint64 `json:"outcomes"`
}

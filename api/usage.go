package api

// Usage counts a tenant's saved verdicts.
type Usage struct {
	// Days are in order. One with no verdict is left out.
	Days []DayUsage `json:"days"`
	// Complete says that every verdict which was returned before the request is counted. If not, ask again.
	Complete bool `json:"complete"`
}

// DayUsage counts the verdicts that were saved on one day, in UTC.
type DayUsage struct {
	// Day is YYYY-MM-DD.
	Day      string             `json:"day"`
	Outcomes map[Outcome]uint64 `json:"outcomes"`
}

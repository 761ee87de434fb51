package api

// Readiness is the answer of a coordinator that takes checks.
type Readiness struct {
	// Load is the share of its cores that it has lately used, from 0 to 1.
	Load float64 `json:"load"`
}

// Coordinators lists where a cluster takes checks.
type Coordinators struct {
	// URLs has one for each coordinator, running or not.
	URLs []string `json:"urls"`
}

package api

// Upgrade says which formats and rules the cluster uses.
type Upgrade struct {
	// Active is the cluster version. Supported is the newest that the answering coordinator supports.
	Active    uint64 `json:"active"`
	Supported uint64 `json:"supported"`
	// Waiting names the fixes and features that begin when the upgrade is finished.
	Waiting []string `json:"waiting,omitempty"`
}

package api

import "time"

// TenantSettings are what the operator sets for a tenant. A zero field keeps its present value,
// or the default for a new tenant.
type TenantSettings struct {
	// FreshSeconds is how long after its challenge's issue a verdict is fresh.
	FreshSeconds uint32 `json:"fresh_seconds,omitzero"`
	// SubjectRate is how many challenges a second one subject gets from one coordinator.
	SubjectRate float64 `json:"subject_rate,omitzero"`
	// RetentionDays is how long its verdicts are kept, or 0 for ever. Here it is nil that keeps the present value.
	// A change takes effect after a day.
	RetentionDays *uint32 `json:"retention_days,omitzero"`
	// Countries, if there are any, are the only ones whose verifiers time its provers. Here nil keeps the present value,
	// and an empty list allows all.
	Countries []string `json:"countries,omitzero"`
	// Closed refuses it all challenges. Its verdicts can still be read and erased. Nil keeps the present value.
	Closed *bool `json:"closed,omitzero"`
}

// Tenant is one customer.
type Tenant struct {
	Name string `json:"name"`
	TenantSettings
	CreatedAt time.Time `json:"created_at"`
}

// NewAPIKey asks for an API key.
type NewAPIKey struct {
	// Tenant is empty for an operator's key.
	Tenant string  `json:"tenant,omitzero"`
	Scopes []Scope `json:"scopes"`
	// Label says what the key is for.
	Label string `json:"label,omitzero"`
	// Regions, if set, are the only ones whose verdicts it reads. Its one scope must be ScopeFeed.
	Regions []string `json:"regions,omitzero"`
	// ServerLabel comes with ScopeCustomer, and is the label of the only servers that it reads.
	ServerLabel string `json:"server_label,omitzero"`
	// ExpiresAt, if set, ends the key by the ledger's time.
	ExpiresAt time.Time `json:"expires_at,omitzero"`
}

// APIKey describes an API key.
type APIKey struct { //nolint:revive // Key is a shared key
	// ID is the first 12 digits of the SHA-256 of the secret, in hexadecimal.
	ID string `json:"id"`
	NewAPIKey
	CreatedAt time.Time `json:"created_at"`
	RevokedAt time.Time `json:"revoked_at,omitzero"`
	// Secret is the key itself. It is given once, when the key is made, and is not stored.
	Secret string `json:"secret,omitzero"`
}

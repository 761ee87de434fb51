package catalog

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"time"

	"regioncheck/api"
)

var (
	// Cluster holds one entry, with the id SettingsID.
	Cluster = NewKind[Settings]("cluster")
	// Tenants are kept by name.
	Tenants = NewKind[Tenant]("tenant").WithQuota(Quota{What: "tenants", All: 10_000}).AlsoListedAs(listTenants).
		Audited(api.ChangeTenant, func(name string, t *Tenant) Shown { return Shown{name, name, t} })
	// APIKeys are kept by HashSecret of the key.
	APIKeys = NewKind[APIKey]("apikey").WithQuota(Quota{What: "API keys that are not revoked", All: 50_000}).
		Audited(api.ChangeAPIKey, showAPIKey)
)

// SettingsID is the id of the cluster's Settings.
const SettingsID = "settings"

// Settings hold for the whole cluster.
type Settings struct {
	// Speed is the fastest that a signal is taken to travel, in km per ms.
	Speed float64 `json:"speed"`
	// Lab marks a cluster on an emulated map. It is set at installation and never changes.
	Lab bool `json:"lab,omitzero"`
}

// Defaults for a new Tenant.
const (
	DefaultFreshSeconds = 300
	DefaultSubjectRate  = 200
)

// Tenant is one customer.
type Tenant struct {
	// FreshSeconds is how long after its challenge's issue a verdict is fresh.
	FreshSeconds uint32 `json:"fresh_seconds"`
	// SubjectRate is how many challenges a second one subject gets from one coordinator.
	SubjectRate float64   `json:"subject_rate"`
	Created     time.Time `json:"created"`
	// RetentionDays is how long its verdicts are kept, or 0 for ever. RetentionSet is when that last changed.
	RetentionDays uint32    `json:"retention_days,omitzero"`
	RetentionSet  time.Time `json:"retention_set,omitzero"`
	// Countries are as in api.TenantSettings, sorted and each once.
	Countries Countries `json:"countries,omitempty"`
	// Closed is as in api.TenantSettings. It needs cluster version 2.
	Closed bool `json:"closed,omitzero"`
}

// APIKey is what a key may do. The key itself is never stored.
type APIKey struct {
	// Tenant is empty on the operator's keys.
	Tenant  string      `json:"tenant,omitzero"`
	Label   string      `json:"label,omitzero"`
	Scopes  []api.Scope `json:"scopes"`
	Created time.Time   `json:"created"`
	Revoked time.Time   `json:"revoked,omitzero"`
	// Regions and Expires are as in api.NewAPIKey. They need cluster version 2, since release 0.5.1 would ignore them.
	Regions []string  `json:"regions,omitzero"`
	Expires time.Time `json:"expires,omitzero"`
	// ServerLabel is as in api.NewAPIKey. It needs cluster version 4, since release 0.7.0 would ignore it.
	ServerLabel string `json:"server_label,omitzero"`
	// Expired is set once that time has come, so that clocks which go back do not bring the key back.
	Expired bool `json:"expired,omitzero"`
}

// NewSecret returns a random API key or join token. The prefix tells people and scanners which.
func NewSecret(prefix string) string { return prefix + "_" + rand.Text() }

// HashSecret returns the id under which a secret is kept. Secrets hold 128 random bits, so a
// slow hash would add nothing.
func HashSecret(secret string) string {
	sum := sha256.Sum256([]byte(secret))
	return hex.EncodeToString(sum[:])
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// CheckName refuses what cannot name a tenant, region, node or server.
func CheckName(what, name string) error {
	if !validName.MatchString(name) {
		return api.Refuse(api.CodeBadRequest,
			"%s %.80q must be 1 to 63 letters, digits, dots, hyphens or underscores, starting with a letter or digit", what, name)
	}
	return nil
}

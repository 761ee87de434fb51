package catalog

import (
	"time"

	"regioncheck/api"
)

// AdminKey returns the entry of a new admin key that no other key asked for.
func AdminKey(label string) APIKey {
	return APIKey{Label: label, Scopes: []api.Scope{api.ScopeAdmin}, Created: time.Now().UTC().Truncate(time.Millisecond)}
}

package api

// Scope is one thing that an API key may do.
type Scope string

// A tenant's key has any of the first seven. The others belong to the operator.
const (
	// ScopeCheck asks for challenges.
	ScopeCheck Scope = "check"
	// ScopeAudit reads the tenant's verdicts and the state of its servers.
	ScopeAudit Scope = "audit"
	// ScopeFeed follows the tenant's verdicts and erasures. A key with no other scope can be held to regions.
	ScopeFeed Scope = "feed"
	// ScopeRegions uploads the tenant's regions.
	ScopeRegions Scope = "regions"
	// ScopeFleet enrols and removes the tenant's servers.
	ScopeFleet Scope = "fleet"
	// ScopeErase erases the tenant's subjects.
	ScopeErase Scope = "erase"
	// ScopeHold keeps the tenant's verdicts from erasure, and lets them go again.
	ScopeHold Scope = "hold"
	// ScopeCustomer reads the status, changes, statements and verdicts of the servers with one label. A key with it has no other scope.
	ScopeCustomer Scope = "customer"
	// ScopeMonitor reads the cluster's state, and no tenant's verdicts.
	ScopeMonitor Scope = "monitor"
	// ScopeDrain is ScopeMonitor, and also drains and undrains verifiers, though never by force.
	ScopeDrain Scope = "drain"
	// ScopeAdmin does everything, for any tenant that the request names.
	ScopeAdmin Scope = "admin"
)

// TenantHeader names the tenant that an admin key acts for.
const TenantHeader = "Regioncheck-Tenant"

package api

import (
	"encoding/json"
	"time"
)

// ChangeKind says what was changed.
type ChangeKind string

// The things whose changes an auditor can read.
const (
	ChangeRegion    ChangeKind = "region"
	ChangeAPIKey    ChangeKind = "api_key"
	ChangeServer    ChangeKind = "server"
	ChangeJoinToken ChangeKind = "join_token"
	ChangeTenant    ChangeKind = "tenant"
	ChangeErasure   ChangeKind = "erasure"
	ChangeHold      ChangeKind = "hold"
	ChangeLeastAge  ChangeKind = "least_age"
	ChangeZones     ChangeKind = "zones"
	ChangeRecheck   ChangeKind = "recheck"
	// ChangeReading begins an hour in which one of the operator's keys reads the tenant's verdicts or servers.
	ChangeReading ChangeKind = "reading"
)

// Change is one change to a tenant's settings, regions, API keys, servers, join tokens or holds, or an erasure.
type Change struct {
	// Seq counts the tenant's changes from 1. Those to shared regions are counted apart.
	Seq uint64 `json:"seq"`
	// Tenant is empty for a region that all tenants share.
	Tenant string `json:"tenant,omitzero"`
	// At is by the clock of the coordinator that made it.
	At   time.Time  `json:"at"`
	By   Actor      `json:"by"`
	Kind ChangeKind `json:"kind"`
	// Name is that of the thing, or the id of a key or token. It is empty, with Before and After, for a server that was erased.
	Name string `json:"name"`
	// Before is absent if the thing was added, and After if it was removed.
	Before json.RawMessage `json:"before,omitzero"`
	After  json.RawMessage `json:"after,omitzero"`
}

// Actor is who made a change. It is empty if the service did so by itself.
type Actor struct {
	// APIKey is the id of the key, and Label what it was labelled.
	APIKey string `json:"api_key,omitzero"`
	Label  string `json:"label,omitzero"`
	// Operator says that the key is not the tenant's own.
	Operator bool `json:"operator,omitzero"`
	// JoinToken is the id of the token with which a server enrolled itself.
	JoinToken string `json:"join_token,omitzero"`
}

// ChangePage is a run of changes, in the order that they were saved.
type ChangePage struct {
	Changes []Change `json:"changes"`
	// Next is the cursor for the following page.
	Next uint64 `json:"next"`
	More bool   `json:"more"`
}

package run

import (
	"time"

	"regioncheck/lab/check/history"
	"regioncheck/lab/load"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/report"
)

// A fact is one thing that hosts tell each other on the board.
type fact[T any] = bulletin.Fact[T]

// The facts, in the order that they are posted. Those that take a subject are posted once for each.
const (
	factRun     fact[string]        = "run"     // an id, so that no host takes up the data of an earlier try
	factOpen    fact[bool]          = "open"    // of a host: its replicas and coordinators have started
	factWelcome fact[welcome]       = "welcome" // the cluster runs, and verifiers may join
	factReady   fact[bool]          = "ready"   // of a host
	factStart   fact[time.Duration] = "start"   // when the load starts, from the board's epoch
	factPace    fact[pace]          = "pace"    // of a load host, again and again
	factShares  fact[[]load.Share]  = "shares"  // of a period
	factVictims fact[[]string]      = "victims" // of a fault
	factSecret  fact[[]byte]        = "secret"  // of a verifier that lies
	factPlayed  fact[bool]          = "played"  // of a host: its last check has ended
	factQuiet   fact[bool]          = "quiet"   // all load has ended
	factAccount fact[account]       = "account" // of a host
	factWanted  fact[bool]          = "wanted"  // of a second: the first host is ready for its sheets
	factSheet   fact[sheet]         = "sheet"   // of a host and a second
	factEnd     fact[bool]          = "end"     // the nodes may stop, or the run has failed
	factResult  fact[result]        = "result"  // of a host
)

type welcome struct {
	// APIKeys are by tenant, and JoinTokens by verifier.
	APIKeys, JoinTokens map[string]string
}

// account is what the checking needs to know of a host.
type account struct {
	Checks int
	Faults []history.Fault
	// Doubt bounds how far its times are from the first host's.
	Doubt time.Duration
}

// result is the rest of what one host saw.
type result struct {
	report.Readings
	Broken []history.Violation
	Cores  int
}

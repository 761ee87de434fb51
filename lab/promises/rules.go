package main

import (
	"cmp"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/golang-jwt/jwt/v5"
)

// claims is the payload of a verdict's token, or of a head's.
type claims struct {
	jwt.RegisteredClaims
	Challenge    string   `json:"challenge"`
	Tenant       string   `json:"tenant"`
	Seq          uint64   `json:"seq"`
	Region       string   `json:"region"`
	Outcome      string   `json:"outcome"`
	Reason       string   `json:"reason,omitempty"`
	Rule         int      `json:"rule,omitempty"`
	Decision     string   `json:"decision,omitempty"`
	Doubt        string   `json:"doubt,omitempty"`
	NearKm       float64  `json:"near_km,omitempty"`
	Within       *circle  `json:"within"`
	MaxKmOutside *float64 `json:"max_km_outside"`
	MinKmInside  *float64 `json:"min_km_inside"`
	Waived       []string `json:"waived"`
	SubjectKey   string   `json:"subject_key"`
	Context      string   `json:"context"`
	SavedMs      int64    `json:"saved_ms"`
	EvidenceHash string   `json:"evidence_hash"`
	Chain        string   `json:"chain"`
	Proof        string   `json:"proof,omitempty"`
	Data         string   `json:"data,omitempty"`

	Device signedDevice `json:"device,omitzero"`
}

type circle struct {
	Centre   point   `json:"centre"`
	RadiusKm float64 `json:"radius_km"`
}

// A saved verdict is one of the final log's.
type saved struct {
	claims
	token    string
	evidence evidence
	redacted bool // and so has only the claims of its redaction
}

// findings holds a trace against the promises. A rule's name starts with its promise's number.
type findings struct {
	*trace
	broken map[string][]string // examples, by rule
	seen   map[string]int      // what the run put to the test

	logs    map[string][]*saved // by tenant
	trees   map[string]*tree    // by tenant
	savedBy map[string]*saved   // by challenge
	checks  map[string]*check   // by challenge
	lost    map[string]bool     // by challenge: its verdict went with a loss that was accepted
}

func judgeTrace(t *trace) *findings {
	f := &findings{
		trace: t, broken: map[string][]string{}, seen: map[string]int{},
		trees: map[string]*tree{},
		logs:  map[string][]*saved{}, savedBy: map[string]*saved{}, checks: map[string]*check{}, lost: map[string]bool{},
	}
	if t.Unended != "" {
		f.breaks("4 the cluster returns unaided", "%s", t.Unended)
	}
	for _, c := range t.Checks {
		if f.checks[c.Challenge.ID] != nil {
			f.breaks("3 a challenge is issued once", "%s", c.Challenge.ID)
		}
		f.checks[c.Challenge.ID] = c
	}
	f.judgeLogs()
	f.findLost()
	if !t.Unread {
		f.judgeReads()
		f.judgeLinks()
		f.judgeErasures()
		f.judgeSetAside()
		f.judgeBucket()
		f.judgeRushes()
	}
	f.judgeReplies()
	f.judgeMajorities()
	f.judgePeriods()
	f.judgeDates()
	f.judgeExpiries()
	f.judgeChanges()
	f.judgeMeasurements()
	f.judgeSlots()
	f.judgePasts()
	return f
}

func (f *findings) breaks(rule, format string, args ...any) {
	f.broken[rule] = append(f.broken[rule], fmt.Sprintf(format, args...))
}

// publicKey gives a key that verifies nothing if the text is not one.
func publicKey(text string) ed25519.PublicKey {
	key, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(text, "ed25519:"))
	if err != nil || len(key) != ed25519.PublicKeySize {
		return slices.Repeat([]byte{2}, ed25519.PublicKeySize)
	}
	return key
}

func (f *findings) endorses(k signingKey) bool {
	return ed25519.Verify(publicKey(f.AuditKey), append([]byte("regioncheck signing key v1\x00"), publicKey(k.X)...), k.Endorsement)
}

func (f *findings) open(token string) (c claims) {
	f.openInto(token, &c)
	return c
}

// openInto checks that a token is signed by a key that the audit key endorses.
func (f *findings) openInto(token string, c jwt.Claims) {
	_, err := jwt.ParseWithClaims(token, c, func(t *jwt.Token) (any, error) {
		for _, k := range f.Keys {
			if k.ID == t.Header["kid"] && f.endorses(k) {
				return publicKey(k.X), nil
			}
		}
		return nil, errors.New("no endorsed key has its id")
	}, jwt.WithValidMethods([]string{"EdDSA"}), jwt.WithoutClaimsValidation())
	if err != nil {
		f.breaks("4 tokens are signed by an endorsed key", "%+v: %v", c, err)
	}
}

// span gives when the first submission that could have decided was sent, and when a verdict first came back.
func (c *check) span() (sent, returned instant) {
	sent, returned = never, never
	for _, s := range c.Submissions {
		if s.ok() || !s.definite() {
			sent = min(sent, s.Sent)
		}
		if s.ok() {
			returned = min(returned, s.Ended)
		}
	}
	return sent, returned
}

// requireCoverage fails a run in which a promise could not have been seen to break.
func (f *findings) requireCoverage() {
	needed := []string{"verdicts " + confirmed, "verdicts INCONCLUSIVE", "repeated verdicts", linked, streamed, decided("confirmed"), decided("near"), decided("neither")}
	if scenarios[f.Scenario].drill == nil {
		needed = append(needed, "verdicts "+rejected, "submissions 410 challenge_expired", "asks 429 overloaded",
			cheatWorked("copies"), cheatWorked("liar"), dataConfirmed, secondLooks, "reports discarded as not_called")
		if len(f.Faults) > 0 {
			needed = append(needed, mustVoid(killed), mustVoid(paused))
		}
	}
	for _, c := range clients {
		needed = append(needed, "clients "+c.kind)
	}
	for _, kind := range dataKinds {
		needed = append(needed, "clients "+kind)
	}
	if f.Scenario == "" {
		needed = append(needed, serversAndErasuresTests...)
	}
	if f.Carries {
		needed = append(needed, carryingTests...)
	}
	if len(f.SpareAsks) > 0 {
		needed = append(needed, revokedKeyRefused, refusedOnAStream)
	}
	if len(f.Rushes) > 0 {
		needed = append(needed, rushRefused)
	}
	if len(f.Bucket) > 0 {
		needed = append(needed, purgedFromBucket)
	}
	for _, kind := range []string{readPage, readTail, readSubject, readHead, readOne, readExport, readCheckpoint, readConsistency, readInclusion, readExtract} {
		needed = append(needed, "reads "+kind)
	}
	for _, what := range append(needed, scenarios[f.Scenario].tests...) {
		if f.seen[what] == 0 {
			f.breaks("0 the run tests every promise", "it had no %s", what)
		}
	}
}

func (f *findings) print(w io.Writer) {
	fmt.Fprintf(w, "%8d challenges\n%8d faults\n", len(f.Checks), len(f.Faults))
	for _, what := range slices.Sorted(maps.Keys(f.seen)) {
		fmt.Fprintf(w, "%8d %s\n", f.seen[what], what)
	}
	f.printWaits(w)
	for _, rule := range slices.Sorted(maps.Keys(f.broken)) {
		examples := f.broken[rule]
		fmt.Fprintf(w, "BROKEN %d times: %s\n", len(examples), rule)
		for _, example := range examples[:min(len(examples), 5)] {
			fmt.Fprintln(w, "   ", example)
		}
	}
	if len(f.broken) == 0 {
		fmt.Fprintln(w, "All four promises held.")
	}
}

// A ratchet tells the highest sequence number that any client had been given before an instant.
type ratchet []notch

type notch struct {
	at  instant
	seq uint64
}

func newRatchet(notches []notch) ratchet {
	slices.SortFunc(notches, func(a, b notch) int { return cmp.Compare(a.at, b.at) })
	for i := 1; i < len(notches); i++ {
		notches[i].seq = max(notches[i].seq, notches[i-1].seq)
	}
	return notches
}

func (r ratchet) before(t instant) uint64 {
	i, _ := slices.BinarySearchFunc(r, t, func(n notch, t instant) int { return cmp.Compare(n.at, t) })
	if i == 0 {
		return 0
	}
	return r[i-1].seq
}

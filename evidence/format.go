package evidence

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"fmt"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/tree"
)

const (
	// chainVersion rests on the hash chain alone. Version 2 has a checkpoint too. A file is continued in its own version.
	chainVersion = 1
	// exportVersion also gives each verdict's Basis. It has a checkpoint unless it is of one verdict.
	exportVersion = 3
	// manifestVersion is only for an extract, which then ends with a manifest and a head.
	manifestVersion = 4
)

// line is one line of an export, with exactly one field set. The start comes first and the end
// last. A listing, region or key comes before the first verdict that needs it, and may come again.
// Exclusion zones are in a line of the kind region.
type line struct {
	Start   *start       `json:"export,omitzero"`
	Listing *api.Listing `json:"listing,omitzero"`
	Region  api.Bytes    `json:"region,omitzero"`
	Key     *api.JWK     `json:"key,omitzero"`
	Verdict *entry       `json:"verdict,omitzero"`
	End     *end         `json:"end,omitzero"`
}

type start struct {
	Version int    `json:"version"`
	Tenant  string `json:"tenant"`
	// After and Chain are the place in the log just before the first verdict.
	After uint64 `json:"after"`
	Chain string `json:"chain,omitzero"`
	// Expired says that it starts there because no earlier verdict was retained.
	Expired bool `json:"expired,omitzero"`
	// Challenge is set in the export of a single verdict. That has no Chain, and ends with the
	// verdict's own token.
	Challenge string `json:"challenge,omitzero"`
	// Tree is that of the verdicts up to After, if there are any. Proof shows that it ends with After and Chain, unless that verdict has expired.
	Tree  *tree.Frontier `json:"tree,omitzero"`
	Proof []tree.Hash    `json:"proof,omitempty"`
	// Extract is set in an extract. That has no After or Chain, and its proofs lead to Checkpoint.
	Extract    *Selection `json:"extract,omitzero"`
	Checkpoint string     `json:"checkpoint,omitzero"`
}

// chainOnly says that the export needs no checkpoint.
func (s *start) chainOnly() bool {
	return s.Version == chainVersion || s.Version == exportVersion && s.Challenge != ""
}

// checkMembers refuses those that nothing would check in a file of this kind, since a reader might take them for signed.
func (s *start) checkMembers(last *end) error {
	extract := s.Extract != nil
	for _, member := range []struct {
		name  string
		stray bool
	}{
		{"a checkpoint on its first line", !extract && s.Checkpoint != ""},
		{"a proof of its start", len(s.Proof) > 0 && s.Tree == nil},
		{"a chain before its verdict", s.Challenge != "" && s.Chain != ""},
		{"a head or a checkpoint on its last line", extract && last != nil && (last.Checkpoint != "" || last.Head != "" && s.Version != manifestVersion)},
		{"the version of an extract", !extract && s.Version == manifestVersion},
		{"a manifest", last != nil && last.Manifest != "" && s.Version != manifestVersion},
	} {
		if member.stray {
			return fmt.Errorf("it has %s, which such a file does not have", member.name)
		}
	}
	return nil
}

// entry is a stored verdict, and beside it what a person looks for, which Verify holds to the record.
type entry struct {
	gist
	*Basis
	weighing
	api.Record
	Proof *api.Inclusion `json:"proof,omitzero"`
}

// entryOf also returns the ids of the lines that it needs.
func entryOf(stored api.Record) (_ *entry, needs []any, _ error) {
	if stored.Redacted != nil {
		e, key, err := redactedEntry(stored)
		return e, []any{key}, err
	}
	rec, err := record.Decode(stored.Body)
	if err != nil {
		return nil, nil, fmt.Errorf("verdict %d: %w", stored.Seq, err)
	}
	needs = append(make([]any, 0, 1+len(rec.Challenge.Picks)), rec.Challenge.RegionHash)
	for _, pick := range rec.Challenge.Picks {
		needs = append(needs, pick.Listing)
	}
	if rec.Challenge.HasZones() {
		needs = append(needs, rec.Challenge.ZonesHash)
	}
	finding := rec.Finding()
	return &entry{gist: gistOf(rec), Basis: new(basisOf(&finding)), weighing: weighingOf(&finding), Record: stored}, needs, nil
}

// weighing is a verdict's decision, and what its ask gave for that. Records before format 4 have none of it.
type weighing struct {
	Decision   api.Decision      `json:"decision,omitzero"`
	Doubt      api.Doubt         `json:"doubt,omitzero"`
	NearKm     *float64          `json:"near_km,omitzero"`
	Device     *api.StatedDevice `json:"device,omitzero"`
	Reference  api.Reference     `json:"reference,omitzero"`
	Trigger    api.Trigger       `json:"trigger,omitzero"`
	Zones      *api.ZoneFinding  `json:"zones,omitzero"`
	Travel     *api.Travel       `json:"travel,omitzero"`
	Recheck    api.Recheck       `json:"recheck,omitzero"`
	Life       *int64            `json:"life_seconds,omitzero"`
	Doubts     []api.Doubt       `json:"doubts,omitempty"`
	Network    api.Network       `json:"network,omitzero"`
	PatienceMs int               `json:"patience_ms,omitzero"`
	MaxGapMs   int               `json:"max_tcp_gap_ms,omitzero"`
	GapMs      *float64          `json:"tcp_gap_ms,omitzero"`
}

func weighingOf(f *api.Finding) weighing {
	return weighing{
		f.Decision, f.Doubt, f.NearKm, f.Device, f.Reference, f.Trigger, f.Zones, f.Travel, f.Recheck, f.LifeSeconds,
		f.Doubts, f.Network, f.PatienceMs, f.MaxTCPGapMs, f.TCPGapMs,
	}
}

type gist struct {
	Challenge string      `json:"challenge"`
	Subject   string      `json:"subject"`
	Region    string      `json:"region"`
	Context   string      `json:"context"`
	Outcome   api.Outcome `json:"outcome"`
	Reason    api.Reason  `json:"reason"`
}

type end struct {
	// Head is the token that vouches for the last verdict's chain, and so for every verdict.
	Head string `json:"head,omitzero"`
	// Checkpoint is the signed tree that ends with the last verdict.
	Checkpoint string `json:"checkpoint,omitzero"`
	// Manifest is the token that vouches for which verdicts an extract has.
	Manifest string    `json:"manifest,omitzero"`
	Keys     []api.JWK `json:"keys"`
}

func gistOf(rec *record.Record) gist {
	terms := &rec.Challenge
	return gist{terms.ID.String(), terms.Subject, terms.Region, terms.Context, rec.Judgement.Outcome, rec.Judgement.Reason}
}

func basisOf(f *api.Finding) (b Basis) {
	b.Rule, b.Waived = (&api.Verdict{Finding: *f}).RuleAndWaivers()
	return b
}

func (l *line) appendTo(b []byte) ([]byte, error) {
	encoded, err := json.Marshal(l)
	return append(append(b, encoded...), '\n'), err
}

func trimLine(text []byte) []byte { return bytes.TrimSpace(bytes.TrimPrefix(text, []byte("\uFEFF"))) }

func parseLine(text []byte) (l line, err error) {
	if err := json.Unmarshal(text, &l, json.RejectUnknownMembers(true)); err != nil {
		return l, fmt.Errorf("it is not a line of an export: %.200w", err)
	}
	set := 0
	for _, present := range [...]bool{l.Start != nil, l.Listing != nil, l.Region != nil, l.Key != nil, l.Verdict != nil, l.End != nil} {
		if present {
			set++
		}
	}
	if set != 1 {
		return l, fmt.Errorf("it holds %d things, and a line of an export holds one", set)
	}
	if l.Start != nil && (l.Start.Version < chainVersion || l.Start.Version > manifestVersion) {
		return l, fmt.Errorf("export format %d is unknown to this version", l.Start.Version)
	} else if l.Start != nil {
		return l, l.Start.checkMembers(nil)
	}
	return l, nil
}

// place is a position in a tenant's log.
type place struct {
	seq   uint64
	chain string
}

// origin is the place before a tenant's first verdict.
var origin = place{chain: hex.EncodeToString(make([]byte, sha256.Size))}

// link is what the chain takes from one verdict.
type link struct {
	place
	savedMs  int64
	bodyHash [sha256.Size]byte
}

func linkOf(r *api.Record) link {
	return link{place{r.Seq, r.Chain}, r.SavedMs, redaction.BodyHash(r.Body)}
}

// follows says why next is not the very next verdict after p in the same log, if it is not.
func (next link) follows(p place) error {
	if next.seq != p.seq+1 && next.seq < max(p.seq+1, chain.FirstRestoredSeq) {
		return fmt.Errorf("verdict %d comes where %d should: one is missing, repeated or out of order", next.seq, p.seq+1)
	}
	return next.extends(p.chain)
}

// extends says why next's chain does not come from the one before and its own contents, if it does not.
func (next link) extends(before string) error {
	previous, err := hex.DecodeString(before)
	if err != nil || len(previous) != sha256.Size {
		return fmt.Errorf("the chain before verdict %d is not a hash", next.seq)
	}
	if sum := chain.Next([sha256.Size]byte(previous), next.seq, next.savedMs, next.bodyHash); hex.EncodeToString(sum[:]) != next.chain {
		return fmt.Errorf("verdict %d breaks the hash chain: it was altered, or belongs to another log", next.seq)
	}
	return nil
}

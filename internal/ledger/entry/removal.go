package entry

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/base/version"
)

// RemovalKind is the kind of catalog entry that the ledger itself acts on. None is ever changed or deleted.
const RemovalKind = "removal"

// removalVersion is the first byte of the entry, as of any in the catalog. JSON follows it.
const removalVersion = 1

// VoidingErasures guards Removal.VoidsSaves.
var VoidingErasures = version.Since(version.V3, "erasures that end the open checks which hold an erased place")

// A Removal is an erasure, which redacts a subject's verdicts, or an expiry, which ends the retention of
// a tenant's oldest. It applies to those numbered above After and up to UpTo.
type Removal struct {
	// ID is random.
	ID     string `json:"id"`
	Tenant string `json:"tenant"`
	// Subject is the SubjectHash of an erasure, and zero in an expiry.
	Subject [32]byte `json:"subject_hash,omitzero"`
	After   uint64   `json:"after,omitzero"`
	UpTo    uint64   `json:"up_to"`
	// KeptFromMs is set by a least age or a retention period. It ends the removal among the verdicts that are set aside, which have no numbers.
	KeptFromMs int64 `json:"kept_from_ms,omitzero"`
	// LostUpTo extends an erasure under a least age to higher numbers, as far as their verdicts are from before KeptFromMs.
	// Those had expired, or a recovery had lost them. A reader of the feed may have them, and a later restore may bring them back.
	LostUpTo uint64 `json:"lost_up_to,omitzero"`
	// Chain is that of an expiry's last verdict.
	Chain [32]byte `json:"chain,omitzero"`
	// WholeUpTo and WholeChain are what UpTo and Chain were, if a recovery has cut it down to the verdicts that it kept.
	WholeUpTo  uint64   `json:"whole_up_to,omitzero"`
	WholeChain [32]byte `json:"whole_chain,omitzero"`
	// MadeIn is the history that its numbers are of, from cluster version 2 on. It covers no verdict of a later one.
	MadeIn History `json:"made_in,omitzero"`
	// VoidsSaves has the ledger refuse each verdict of an erasure's subject that was judged without it, and is not yet saved.
	VoidsSaves bool `json:"voids_saves,omitzero"`
	// AtMs is the ledger's time, and By the id of the API key that asked for an erasure.
	AtMs int64  `json:"at_ms"`
	By   string `json:"by,omitzero"`
	// Verdicts counts those that an erasure covers, and Kept the subject's others. Unless Counted is set, there may be more of each.
	Verdicts uint64 `json:"verdicts,omitzero"`
	Kept     uint64 `json:"kept,omitzero"`
	Counted  bool   `json:"counted,omitzero"`
	// Placed says that every verdict which an erasure redacts is of one of Regions, and that it covers none which is lost or expired.
	Placed bool `json:"placed,omitzero"`
	// Regions has their ids, each followed by a comma.
	Regions string `json:"regions,omitzero"`

	// Rev is the catalog's revision that made it.
	Rev uint64 `json:"-"`
}

// SubjectHash stands for a tenant's subject where its name must not be kept.
func SubjectHash(tenant, subject string) [32]byte {
	return sha256.Sum256(append(codec.AppendBytes(nil, tenant), subject...))
}

// Expiry reports whether it is one.
func (r *Removal) Expiry() bool { return r.Subject == [32]byte{} }

// Covers reports whether it applies to a verdict of its subject with that number and time.
func (r *Removal) Covers(seq uint64, timeMs int64) bool {
	return seq <= r.UpTo || seq <= r.LostUpTo && timeMs < r.KeptFromMs
}

// MayConcern reports whether an erasure may redact a verdict of any of those regions.
func (r *Removal) MayConcern(regions []string) bool {
	return !r.Placed || slices.ContainsFunc(regions, r.HasRegion)
}

// HasRegion reports whether Regions has that id.
func (r *Removal) HasRegion(id string) bool { return strings.Contains(","+r.Regions, ","+id+",") }

// CoversUnnumbered is Covers for a verdict that has no number, and was proposed before the removal was applied.
// An expiry of 0.4.0 has no cut-off, and takes them with the first verdict that was saved after the recovery.
func (r *Removal) CoversUnnumbered(timeMs int64) bool {
	if r.KeptFromMs != 0 {
		return timeMs < r.KeptFromMs
	}
	return !r.Expiry() || NumberedAfter(r.UpTo, timeMs)
}

// CutTo returns a whole removal as it applies to a log in which the given verdict is the last that it covers.
func (r *Removal) CutTo(seq uint64, chain [32]byte) Removal {
	cut := *r
	if seq < r.UpTo {
		cut.WholeUpTo, cut.WholeChain, cut.UpTo, cut.Chain = r.UpTo, r.Chain, seq, chain
	}
	return cut
}

// Whole returns it as it was made.
func (r *Removal) Whole() Removal {
	whole := *r
	if r.WholeUpTo != 0 {
		whole.UpTo, whole.Chain, whole.WholeUpTo, whole.WholeChain = r.WholeUpTo, r.WholeChain, 0, [32]byte{}
	}
	return whole
}

// Name is its id in the catalog.
func (r *Removal) Name() string { return r.Tenant + "/" + r.ID }

// KV returns its entry of the catalog.
func (r *Removal) KV() (KV, error) {
	encoded, err := json.Marshal(r)
	return KV{Key: RemovalKind + "/" + r.Name(), Value: append([]byte{removalVersion}, encoded...)}, err
}

// Removals returns those among the entries.
func Removals(entries ...Entry) (found []Removal, err error) {
	for _, e := range entries {
		if !strings.HasPrefix(e.Key, RemovalKind+"/") {
			continue
		}
		r := Removal{Rev: e.Rev}
		if len(e.Value) == 0 || e.Value[0] != removalVersion {
			err = errors.New("it needs a newer version of this program")
		} else {
			err = json.Unmarshal(e.Value[1:], &r)
		}
		if err != nil {
			return nil, fmt.Errorf("%s: %w", e.Key, err)
		}
		found = append(found, r)
	}
	return found, nil
}

// Removals returns those that the Txn makes, if that is at the given revision.
func (t Txn) Removals(rev uint64) ([]Removal, error) {
	entries := make([]Entry, len(t.Put))
	for i, kv := range t.Put {
		entries[i] = Entry{Key: kv.Key, Value: kv.Value, Rev: rev}
	}
	return Removals(entries...)
}

// A PartialPurge has finished the removals up to a revision, except those of some tenants.
type PartialPurge struct {
	Rev    uint64   `json:"rev"`
	Except []string `json:"except"`
}

// Finished reports whether the data of a tenant's removal at that revision has gone.
func (p PartialPurge) Finished(tenant string, rev uint64) bool {
	return rev <= p.Rev && !slices.Contains(p.Except, tenant)
}

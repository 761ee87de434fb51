package pack

import (
	"crypto/sha256"
	"slices"

	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/redaction"
)

// A redaction has its record's hash and no subject, so anyone who can write a pack can make one. A pack's name therefore
// also covers a commitment to each verdict's subject: the hash of a salt and the SubjectHash. The salt is a hash of the record.
//
// An erasure leaves the commitment and the salt, which show that the verdict was the erased subject's. An expiry is shown by
// the verdict's number. It leaves only the commitment, against which no name can then be tested.
//
// Nothing is stored for a verdict that is whole, and there is no secret for a restore to lose. See journal/provable-redactions.md.

// ProvableRedactions guards Writer.CommitToSubjects.
var ProvableRedactions = version.Since(version.V4, "packs in which a false redaction shows")

// A digest is half of a SHA-256. A forger would need a second preimage.
type digest [16]byte

// An owner is what a redacted verdict keeps of its subject. Salt is zero after an expiry.
type owner struct{ commitment, salt digest }

func commit(salt digest, subject [32]byte) digest {
	sum := sha256.Sum256(append(salt[:], subject[:]...))
	return digest(sum[:])
}

// ownerOf is for a verdict that is whole. The prefix keeps the salt from following from the record's own hash.
func ownerOf(v *Verdict) owner {
	var sum [32]byte
	h := sha256.New()
	h.Write([]byte("regioncheck salt\x00"))
	h.Write(v.Body)
	salt := digest(h.Sum(sum[:0]))
	return owner{commitment: commit(salt, v.SubjectHash()), salt: salt}
}

// withCommitments returns a block's hash of names, given what that would be without them.
func withCommitments(names [32]byte, verdicts []Verdict) [32]byte {
	b := append(make([]byte, 0, len(names)+len(digest{})*len(verdicts)), names[:]...)
	for i := range verdicts {
		o := verdicts[i].owner
		if o == nil {
			o = new(ownerOf(&verdicts[i]))
		}
		b = append(b, o.commitment[:]...)
	}
	return sha256.Sum256(b)
}

// hasNames reports whether those are the verdicts that the block's hash of names stands for. That hash tells whether
// the block has commitments, so a forger cannot make it pass for one of an earlier release.
func (b *Block) hasNames(verdicts []Verdict) bool {
	names := hashNames(verdicts)
	return names == b.names || withCommitments(names, verdicts) == b.names
}

// redactAll redacts those of a block's verdicts that are erased or expired, and reports whether that changed any.
func (p Purge) redactAll(b *Block, verdicts []Verdict) (changed bool) {
	var committed bool
	for i := range verdicts {
		v := &verdicts[i]
		cause, removed := p.cause(v)
		if !removed || isRedacted(*v) {
			continue
		}
		if !changed {
			changed = true
			committed = hashNames(verdicts) != b.names
		}
		if committed {
			v.owner = new(ownerOf(v))
			if cause.Expiry() {
				v.owner.salt = digest{}
			}
		}
		v.redact(&cause)
	}
	return changed
}

// Explain returns ErrUnexplained if a verdict has been redacted that none of the removals covers. A block from before
// ProvableRedactions cannot show that.
func (rs *Removals) Explain(verdicts []Verdict) error {
	for i := range verdicts {
		if v := &verdicts[i]; v.owner != nil && !rs.explains(v) {
			return ErrUnexplained
		}
	}
	return nil
}

func (rs *Removals) explains(v *Verdict) bool {
	rs.mu.RLock()
	defer rs.mu.RUnlock()
	if v.Seq <= rs.expiries[v.Tenant].UpTo {
		return true
	}
	erases := func(r entry.Removal) bool {
		whole := r.Whole()
		return whole.Covers(v.Seq, v.TimeMs) && commit(v.owner.salt, r.Subject) == v.owner.commitment
	}
	left, _ := redaction.Decode(v.Body)
	if slices.ContainsFunc(rs.madeAt[left.AtMs], func(place int) bool { return erases(rs.all[place]) }) {
		return true
	}
	return slices.ContainsFunc(rs.all, erases) // A restore has lost the erasure that it names, and the subject was erased again.
}

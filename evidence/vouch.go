package evidence

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/signed"
	"regioncheck/internal/protocol/tree"
)

var errNoEnd = errors.New("the export has no signed end: it was cut short, or is not finished")

// watchKept notes where the kept verdicts and checkpoints say they stand. Their signatures wait for the keys,
// which come at the export's end.
func (v *verification) watchKept() error {
	v.history.heads = map[uint64]*tree.Head{}
	for _, token := range v.Kept {
		if tree.IsCheckpoint(token) {
			kept, err := tree.Parse(token)
			if v.history.heads[kept.Size] = nil; err != nil {
				return fmt.Errorf("a kept checkpoint: %w", err)
			}
			continue
		}
		claims, _, err := signed.Peek[api.Claims](token)
		if err != nil {
			return fmt.Errorf("a kept verdict is not a token: %w", err)
		}
		v.met[claims.Seq] = judged{}
	}
	return nil
}

// finish checks that the pinned key vouches for the chain that was followed.
func (v *verification) finish() error {
	if v.end == nil {
		return errNoEnd
	}
	for _, key := range v.end.Keys {
		if err := v.checkEndorsed(key); err != nil {
			return err
		}
	}
	// An endorsement outlasts a revocation, and an auditor compares only the last line's keys with the current ones.
	for _, key := range v.library.keys {
		if !slices.ContainsFunc(v.end.Keys, func(listed api.JWK) bool { return listed.X == key.X }) {
			return cmp.Or(v.checkEndorsed(key),
				fmt.Errorf("the key %.40q signed redactions, and is not on the last line: if it was revoked, export to a new file", key.ID))
		}
	}
	if v.extract == nil {
		if err := v.checkHead(); err != nil {
			return err
		}
	}
	own, err := v.checkCheckpoint()
	if err == nil {
		err = v.checkManifest()
	}
	if err == nil && (v.Complete || !v.Until.IsZero() || v.extract != nil && !v.AllowIncomplete) {
		err = v.requireComplete()
	}
	v.summary.Last, v.met[v.start.After] = v.at.seq, judged{link: link{place: place{v.start.After, v.start.Chain}}}
	for i := 0; i < len(v.Kept) && err == nil; i++ {
		if kept := v.Kept[i]; tree.IsCheckpoint(kept) {
			err = v.checkKeptCheckpoint(kept, own)
		} else {
			err = v.checkKept(kept)
		}
	}
	return err
}

func (v *verification) checkEndorsed(key api.JWK) error {
	if !key.EndorsedBy(v.auditKey) {
		return fmt.Errorf("the audit key does not vouch for the signing key %.40q: the export is forged, or of another cluster", key.ID)
	}
	return checkLabel(key)
}

// checkLabel is needed since an endorsement covers only the key, and an auditor knows keys by their ids.
func checkLabel(key api.JWK) error {
	if public, ok := key.PublicKey(); !ok {
		return fmt.Errorf("the signing key %.40q is no Ed25519 key", key.ID)
	} else if key.ID != api.SigningKeyID(public) {
		return fmt.Errorf("the signing key %s is labelled %.40q, which is not that key's id", api.SigningKeyID(public), key.ID)
	}
	return nil
}

// checkStart refuses a start that hides verdicts. The numbers may jump after it, and then the chain does not show
// which verdict the first one follows. A tree shows that, and so does the head, of the last verdict that has expired.
func (v *verification) checkStart(head *api.HeadClaims) error {
	s := v.start
	switch jumps := v.firstSeq > s.After+1; {
	case s.Expired && (head.Expired < s.After || jumps && v.firstSeq > head.Expired && (place{s.After, s.Chain}) != place{head.Expired, head.ExpiredChain}):
		return fmt.Errorf("the export lacks the verdicts up to %d, and the service has not signed that they expired", max(s.After+1, v.firstSeq)-1)
	case jumps && !s.Expired && s.After != 0 && s.Tree == nil:
		return fmt.Errorf("nothing signed shows that verdict %d is the first after %d: export it again, to a new file", v.firstSeq, s.After)
	}
	return nil
}

func (v *verification) checkHead() error {
	var tenant string
	var vouched place
	if v.start.Challenge == "" {
		head, err := signed.Open[api.HeadClaims](v.end.Head, v.end.Keys, api.HeadType)
		if err != nil {
			return fmt.Errorf("the head: %w", err)
		} else if err := v.checkStart(head); err != nil {
			return err
		}
		tenant, vouched, v.summary.CompleteAt = head.Tenant, place{head.Seq, head.Chain}, time.UnixMilli(head.ReadMs).UTC()
	} else {
		claims, err := signed.Open[api.Claims](v.end.Head, v.end.Keys, api.VerdictType, api.RedactionType)
		if err != nil {
			return fmt.Errorf("the verdict's token: %w", err)
		}
		if claims.Challenge != v.start.Challenge || claims.SavedMs != v.at.savedMs || claims.EvidenceHash != hex.EncodeToString(v.at.bodyHash[:]) {
			return errors.New("the verdict is not the one that its token was signed for")
		}
		tenant, vouched = claims.Tenant, place{claims.Seq, claims.Chain}
	}
	switch {
	case tenant != v.start.Tenant:
		return fmt.Errorf("the head is of the tenant %q", tenant)
	case vouched.seq != v.at.seq:
		return fmt.Errorf("the verdicts end at %d, but the signed head is at %d", v.at.seq, vouched.seq)
	case vouched != v.at.place:
		return errors.New("the verdicts are not those that the head was signed for")
	}
	return nil
}

// checkKept holds the export to a verdict or a head that was signed earlier. Both state a place in the log.
func (v *verification) checkKept(token string) error {
	kept, err := signed.Open[api.Claims](token, v.end.Keys, api.VerdictType, api.HeadType, api.RedactionType)
	switch met := v.met[kept.Seq]; {
	case err != nil:
		return fmt.Errorf("a kept verdict cannot be checked with the export's keys, so it is forged or later than the export: %w", err)
	case kept.Tenant != v.start.Tenant:
		return fmt.Errorf("a kept verdict is of the tenant %q", kept.Tenant)
	case v.extract != nil && met.chain == "":
		return fmt.Errorf("the extract lacks the kept verdict %d", kept.Seq)
	case kept.Seq > v.at.seq:
		return fmt.Errorf("the export ends at %d, before the kept verdict %d: its tail is cut, or it was made earlier", v.at.seq, kept.Seq)
	case kept.Seq < v.start.After, kept.Seq == v.start.After && v.start.Challenge != "":
		return fmt.Errorf("the kept verdict %d comes before the export's start", kept.Seq)
	case kept.Chain != met.chain:
		return fmt.Errorf("the history up to verdict %d is not the one that the kept verdict was signed for", kept.Seq)
	// The chain does not cover what a redaction says. A head says nothing of its last verdict.
	case kept.Outcome != "" && met.outcome != "" && (kept.Outcome != met.outcome || kept.Region != met.region):
		return fmt.Errorf("verdict %d says %s in %s, and the kept one says %s in %s", kept.Seq, met.outcome, met.region, kept.Outcome, kept.Region)
	}
	return nil
}

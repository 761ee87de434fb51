package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/pki/identity"
)

// rulingName ends in a version. The object is a ListRuling in JSON, signed with a replica's credentials. Earlier releases ignore it.
const rulingName = "ruling-1"

// ErrUnsettled means that only an operator can say what to do with part of the archive's list.
var ErrUnsettled = errors.New("the archive's list may have erasures, revocations or holds that this ledger lacks")

// A Cause says why the list of a ledger's own history, or of a later one, has something that the ledger lacks.
type Cause string

// Rollback is the only cause that a ruling can give. Release 0.7.0 also wrote "clone", which now counts as none.
const Rollback Cause = "rollback"

// A ListRuling is what an operator has said of the objects that the archive's list had at the time.
type ListRuling struct {
	// Objects are their checksums. Vouched are those that an authority of the operator's choice has verified.
	Objects [][32]byte `json:"objects"`
	Vouched [][32]byte `json:"vouched,omitempty"`
	Cause   Cause      `json:"cause,omitzero"`
	// AcceptUnverified gives up what cannot be verified.
	AcceptUnverified bool `json:"accept_unverified,omitzero"`
}

func (r *ListRuling) accepts(o *listObject) bool {
	return r.AcceptUnverified && slices.Contains(r.Objects, o.sum)
}

// applies reports whether the operator has said that the object is the ledger's own, and is to be applied.
func (r *ListRuling) applies(o *listObject) bool {
	return r.Cause == Rollback && slices.Contains(r.Objects, o.sum)
}

// Cover makes it apply to the list as it is now, and vouch for the objects that are sound under that trust.
func (r *ListRuling) Cover(ctx context.Context, archive pack.Archive, founding uint64, vouched ListTrust) error {
	objects, err := readListObjects(ctx, archive, fmt.Sprintf(listPrefix, founding), founding, vouched.Signers)
	if err != nil {
		return err
	}
	faultRevoked(objects, founding, vouched.Revokes)
	for _, o := range objects {
		r.Objects = append(r.Objects, o.sum)
		if o.fault == nil {
			r.Vouched = append(r.Vouched, o.sum)
		}
	}
	return nil
}

// Write replaces the archive's ruling.
func (r *ListRuling) Write(ctx context.Context, archive pack.Archive, signer *identity.Identity) error {
	content, err := json.Marshal(r)
	if err == nil {
		content, err = signer.Sign(listPurpose(rulingName), content)
	}
	if err != nil {
		return err
	}
	return archive.Put(ctx, rulingName, bytes.NewReader(content), int64(len(content)))
}

// ReadListRuling returns the archive's. If no replica has signed one, it returns the zero value, which allows nothing.
func ReadListRuling(ctx context.Context, archive pack.Archive, signers identity.Signers) (r ListRuling, _ error) {
	content, err := readObject(ctx, archive, rulingName)
	if errors.Is(err, fs.ErrNotExist) {
		return r, nil
	} else if err != nil {
		return r, err
	}
	if text, signer, fault := signers.Open(listPurpose(rulingName), content); fault == nil && signer.Role == identity.Ledger {
		err = json.Unmarshal(text, &r)
	}
	return r, err
}

// Unsettled returns an ErrUnsettled that tells the operator what to do about these objects, or nil if there are none.
func Unsettled(unverified, undecided []string) error {
	const named = 3
	var advice []string
	if len(undecided) > 0 {
		advice = append(advice, fmt.Sprintf("Objects that a rollback or an abandoned recovery left, or else a clone or a rehearsal: %d, such as %s. "+
			"Run `regioncheck replica take-archive` with --from-rollback to apply them, or with --from-clone to leave them out", len(undecided), undecided[0]))
	}
	if len(unverified) > 0 {
		advice = append(advice, fmt.Sprintf("Objects that cannot be verified: %d (%s). Run `regioncheck replica take-archive` with --archive-ca and "+
			"the ca.pem of the cluster that wrote them, or with --accept-unverified to give up what they hold",
			len(unverified), strings.Join(unverified[:min(len(unverified), named)], "; ")))
	}
	if len(advice) == 0 {
		return nil
	}
	return fmt.Errorf("%w. %s", ErrUnsettled, strings.Join(advice, ". "))
}

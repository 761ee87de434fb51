package store

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/pki/identity"
)

const (
	// listReadsAtOnce lets a leader read listPieces objects within its time limit, though each request takes half a second.
	listReadsAtOnce = 64
	// A new leader writes the whole list again, and then deletes up to listPieces objects.
	listReadTries, listReadPause = 60, 500 * time.Millisecond
)

var errListChanged = errors.New("the archive's list keeps changing while it is read: try again")

// ListTrust is what a reader of the archive's list knows from elsewhere.
type ListTrust struct {
	Signers identity.Signers
	// Revokes, if set, reports whether one of the changes revokes a certificate. It is asked of the archive's own.
	Revokes func(changes []entry.Lasting, fingerprint string) bool
	// Lacks returns what a list would add to all that the reader has.
	Lacks func(entry.List) (entry.List, error)
	// Ruling is the operator's, if there is one.
	Ruling ListRuling
	// Whole says that the reader's ledger has been found to have lost nothing of its own history, so it may replace a damaged object of that.
	Whole bool
}

// A listObject is one object of the list. Its line is nil if that is damaged, and counts only if it has no fault.
type listObject struct {
	name   string
	line   *noteLine
	signer identity.Peer
	fault  error
	sum    [32]byte
	// doubt describes its fault, or the gap before it, if that may hide something and no operator has accepted it.
	doubt string
}

// adds reports whether it may hold something that neither the list nor the reader has.
func (o *listObject) adds(list *Note, trust ListTrust) (bool, error) {
	if o.line == nil {
		return true, nil
	}
	added, err := trust.Lacks(list.Lacks(o.line.List))
	return added.Len() > 0, err
}

// ReadArchivedList returns what a ledger's replicas have listed in an archive, in all of its histories. It also describes each
// object that it leaves out, and each gap. An object that adds nothing is not worth that, since certificates end in the ordinary way.
func ReadArchivedList(ctx context.Context, archive pack.Archive, founding uint64, trust ListTrust) (_ *Note, faults []string, _ error) {
	objects, err := judgeList(ctx, archive, fmt.Sprintf(listPrefix, founding), founding, trust)
	if err != nil {
		return nil, nil, err
	}
	for _, o := range objects {
		if o.doubt != "" {
			faults = append(faults, o.doubt)
		}
	}
	return joinSound(objects, founding), faults, nil
}

// judgeList returns the objects under a prefix, each with its fault and its doubt.
func judgeList(ctx context.Context, archive pack.Archive, prefix string, founding uint64, trust ListTrust) ([]*listObject, error) {
	objects, err := readListObjects(ctx, archive, prefix, founding, trust.Signers)
	if err != nil {
		return nil, err
	}
	for _, o := range objects {
		if o.line != nil && slices.Contains(trust.Ruling.Vouched, o.sum) {
			o.fault = nil
		}
	}
	faultRevoked(objects, founding, trust.Revokes)
	doubtGaps(objects, founding, &trust.Ruling)
	return objects, doubtFaults(objects, joinSound(objects, founding), trust)
}

// faultRevoked is for the objects whose signers the list itself revokes.
func faultRevoked(objects []*listObject, founding uint64, revokes func([]entry.Lasting, string) bool) {
	signed := joinSound(objects, founding)
	revoked := map[string]bool{}
	for _, o := range objects {
		if _, known := revoked[o.signer.Fingerprint]; !known {
			revoked[o.signer.Fingerprint] = revokes != nil && revokes(signed.Lasting, o.signer.Fingerprint)
		}
		if o.fault == nil && revoked[o.signer.Fingerprint] {
			o.fault = fmt.Errorf("the archive lists the certificate of %s as revoked", o.signer.Name)
		}
	}
}

func readListObjects(ctx context.Context, archive pack.Archive, prefix string, founding uint64, signers identity.Signers) ([]*listObject, error) {
	for tries := 1; ; tries++ {
		objects, err := readListOnce(ctx, archive, prefix, founding, signers)
		if !errors.Is(err, errListChanged) || tries == listReadTries {
			return objects, err
		}
		if err := sleep.For(ctx, listReadPause); err != nil {
			return nil, err
		}
	}
}

func readListOnce(ctx context.Context, archive pack.Archive, prefix string, founding uint64, signers identity.Signers) ([]*listObject, error) {
	names, err := archive.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	slices.Sort(names)
	return readNamed(ctx, archive, names, founding, signers)
}

func readNamed(ctx context.Context, archive pack.Archive, names []string, founding uint64, signers identity.Signers) ([]*listObject, error) {
	objects := make([]*listObject, len(names))
	return objects, parallel.Try(listReadsAtOnce, names, func(i int, name *string) error {
		content, err := readObject(ctx, archive, *name)
		if errors.Is(err, fs.ErrNotExist) || errors.Is(err, pack.ErrReplaced) {
			return errListChanged
		} else if err != nil {
			return fmt.Errorf("read %s in the archive: %w", *name, err)
		}
		objects[i] = openListObject(*name, content, founding, signers)
		objects[i].sum = sha256.Sum256(append([]byte(*name), content...))
		return nil
	})
}

func readObject(ctx context.Context, archive pack.Archive, name string) ([]byte, error) {
	object, size, err := archive.Open(ctx, name)
	if err != nil {
		return nil, err
	}
	return pack.ReadStart(object, size)
}

func openListObject(name string, content []byte, founding uint64, signers identity.Signers) *listObject {
	line := new(noteLine)
	if !line.decode(identity.Unverified(content)) || line.Sum == "" || line.Founding != founding {
		return &listObject{name: name, fault: errors.New("it is damaged, or is no signed list of this ledger")}
	}
	_, signer, err := signers.Open(listPurpose(name), content)
	if err == nil && signer.Role != identity.Ledger {
		err = fmt.Errorf("it is signed by the %s %s, and not by a replica", signer.Role, signer.Name)
	}
	return &listObject{name: name, line: line, signer: signer, fault: err}
}

func joinSound(objects []*listObject, founding uint64) *Note {
	reader := noteReader{all: Note{Founding: founding}}
	for _, o := range objects {
		if o.fault == nil {
			reader.add(o.name, o.line)
		}
	}
	return reader.union()
}

// doubtFaults marks the faulty objects that may hold something which neither the list nor the reader has.
func doubtFaults(objects []*listObject, list *Note, trust ListTrust) error {
	for _, o := range objects {
		if o.fault == nil || trust.Ruling.accepts(o) {
			continue
		}
		if adds, err := o.adds(list, trust); err != nil {
			return err
		} else if adds {
			o.doubt = fmt.Sprintf("%s: %v", o.name, o.fault)
		}
	}
	return nil
}

// doubtGaps marks the sound objects that begin later than all others of their history reach. They are in the order of their ends.
func doubtGaps(objects []*listObject, founding uint64, ruling *ListRuling) {
	type piece struct {
		*listObject
		history, upTo, after uint64
	}
	var later piece // the earliest to begin, of those that end later
	report := func() {
		if later.after > 0 && !ruling.accepts(later.listObject) {
			later.doubt = later.name + ": what was listed before it is missing"
		}
	}
	for _, o := range slices.Backward(objects) {
		p := piece{listObject: o}
		if _, err := fmt.Sscanf(o.name, fmt.Sprintf(listPrefix, founding)+"%d-%d-%d", &p.history, &p.upTo, &p.after); err != nil || o.fault != nil {
			continue
		}
		if later.listObject == nil || p.history != later.history || p.upTo < later.after {
			report()
			later = p
		} else if p.after < later.after {
			later = p
		}
	}
	report()
}

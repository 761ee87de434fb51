package store

import (
	"errors"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// archiveKey is the entry of the catalog that holds an ArchiveRecord, as a version (1) and JSON. Earlier releases ignore it.
const archiveKey = "ledger/archive"

// An ArchiveRecord is what the ledger knows of its archive, whichever replica leads and however that was started.
// Only the leader writes it, and only when something changes. The zero value says that the ledger has no archive.
type ArchiveRecord struct {
	Used bool `json:"used,omitzero"`
	// Address is where a leader had written a holder at the entry HeldAt. Another address is of the same archive, or of
	// a later copy, only if its holder has come that far.
	Address string `json:"address,omitzero"`
	HeldAt  uint64 `json:"held_at,omitzero"`
	// BehindSinceMs is the time of the oldest entry that the backup lacked when it fell behind. It is 0 while the backup keeps up.
	BehindSinceMs int64 `json:"behind_since_ms,omitzero"`
	// ListRead is the last restore or force after which the ledger has taken what it lacked from the archive's list.
	ListRead entry.History `json:"list_read,omitzero"`
	// Restore is what the last restore knew of that list, until the ledger has read it.
	Restore RestoreRecord `json:"restore,omitzero"`
	// ComparedIn is the last epoch in which the log had all that the backup has. LackedIn is the term in which it was found not to, or 0.
	ComparedIn uint64 `json:"compared_in,string,omitzero"`
	LackedIn   uint64 `json:"lacked_in,string,omitzero"`
	// LastListedRev is the last removal whose data no late upload can have brought back. Release 0.7.0 drops it.
	LastListedRev uint64 `json:"last_listed_rev,string,omitzero"`
	// PartlyListed goes further, while locked packs hold some tenants' removals up.
	PartlyListed entry.PartialPurge `json:"partly_listed,omitzero"`
	// LateWait is a wait for late uploads that the next leader may finish. It is written from cluster version 5.
	LateWait LateWait `json:"late_wait,omitzero"`
	// Bases are the first of the backup's bases after some removals, in order. They begin with the last removal that has left the backup.
	Bases []Base `json:"bases,omitempty"`
	// Watch is the last wait for the holder of an earlier epoch to stand still.
	Watch HolderWatch `json:"watch,omitzero"`
}

// A LateWait says that no upload with data of the removals up to Rev can land after a time of an epoch.
type LateWait struct {
	Rev    uint64 `json:"rev,string"`
	Epoch  uint64 `json:"epoch,string"`
	EndsMs int64  `json:"ends_ms"`
}

// A Base says that the log after the entry Last has no data of the removals up to Rev.
type Base struct {
	Last uint64 `json:"last"`
	Rev  uint64 `json:"rev,string"`
}

// NoEpoch is the ComparedIn of a ledger whose first comparison is due. The id of an epoch is odd.
const NoEpoch = 2

// A RestoreRecord tells the replicas of a new history how to read the archive's list.
type RestoreRecord struct {
	History entry.History `json:"history"`
	// ListJudged says that the restore read the list, and that the operator has accepted whatever could not be verified.
	ListJudged bool `json:"list_judged,omitzero"`
	// Succeeds has the fingerprints, between spaces, of the replicas' certificates that were revoked only because they were replaced.
	Succeeds string `json:"succeeds,omitzero"`
}

// A HolderWatch says when a holder was first seen, in the time of an epoch.
type HolderWatch struct {
	Holder  pack.Holder `json:"holder"`
	Epoch   uint64      `json:"epoch,string"`
	SinceMs int64       `json:"since_ms"`
}

// Txn returns the change that replaces the record of that revision.
func (r ArchiveRecord) Txn(rev uint64) (entry.Txn, error) {
	text, err := json.Marshal(r)
	return entry.Txn{If: []entry.Cond{{Key: archiveKey, Rev: rev}}, Put: []entry.KV{{Key: archiveKey, Value: append([]byte{1}, text...)}}}, err
}

// ArchiveRecord returns the record as applied, and its revision.
func (s *Store) ArchiveRecord() (r ArchiveRecord, rev uint64, _ error) {
	row, err := s.Row(archiveKey)
	if err != nil || row.Rev == 0 {
		return r, 0, err
	}
	r, err = decodeArchiveRecord(row.Value)
	return r, row.Rev, err
}

// ArchiveRecord returns the record as of the snapshot.
func (snap *Snapshot) ArchiveRecord() (r ArchiveRecord, err error) {
	unread := snap.eachEntry(func(e entry.Entry) {
		if e.Key == archiveKey {
			r, err = decodeArchiveRecord(e.Value)
		}
	})
	return r, errors.Join(unread, err)
}

// After returns the record as a change would leave it.
func (r ArchiveRecord) After(txn entry.Txn) (ArchiveRecord, error) {
	for _, put := range txn.Put {
		if put.Key == archiveKey {
			return decodeArchiveRecord(put.Value)
		}
	}
	return r, nil
}

func decodeArchiveRecord(value []byte) (r ArchiveRecord, _ error) {
	if len(value) == 0 || value[0] != 1 {
		return r, errors.New("the ledger's record of its archive needs a newer version of this program")
	}
	err := json.Unmarshal(value[1:], &r)
	return r, err
}

// Row returns one entry of the catalog, or the zero value.
func (s *Store) Row(key string) (entry.Entry, error) {
	rows, err := s.Scan(entry.Range{From: key, To: key + "\x00"})
	if err != nil || len(rows.Entries) == 0 {
		return entry.Entry{}, err
	}
	return rows.Entries[0], nil
}

// ArchiveAddress returns that of this replica's archive, if it has one.
func (s *Store) ArchiveAddress() string { return s.opts.archiveAddress() }

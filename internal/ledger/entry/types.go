// Package entry defines what the ledger holds and is asked, and how each is
// encoded. The client and the replicas share it.
package entry

import (
	"encoding/binary"
	"errors"
	"time"

	"regioncheck/internal/base/version"
	"regioncheck/internal/protocol/wire"
)

// Limits on what may be proposed.
const (
	// MaxName bounds a tenant, a subject and a catalog key, in bytes.
	MaxName = 1024
	// MaxBody bounds a verdict's body.
	MaxBody = 64 << 10
	// MaxTxn bounds an encoded Txn.
	MaxTxn = 32 << 20
)

// Definite refusals.
var (
	ErrExpired  = errors.New("the challenge has expired")
	ErrConflict = errors.New("the catalog has changed")
	ErrInvalid  = errors.New("the ledger refuses the request")
	ErrStale    = errors.New("a verifier or a key was revoked, or the subject erased, after this verdict was judged")
)

// LastRevocationKey is the entry of the catalog that is written with each revocation of a verifier or of a shared key.
// The ledger refuses, with ErrStale, a proposal that was judged by a revision from before that entry's.
const LastRevocationKey = "lastrevocation/"

// JudgedFromKey is an entry of the catalog whose value ends in a revision, as 8 big-endian bytes. The ledger also refuses a proposal that
// was judged by an earlier one. Unlike a revocation, that spares the coordinators which have kept up. It needs cluster version 5.
const JudgedFromKey = "judgedfrom/"

// JudgedFrom returns the revision in a value of JudgedFromKey.
func JudgedFrom(value []byte) uint64 {
	if len(value) < 8 {
		return 0
	}
	return binary.BigEndian.Uint64(value[len(value)-8:])
}

// ErrArchive means that a read needs the archive, and has failed there.
var ErrArchive = errors.New("those verdicts are in the archive, which cannot be read")

// A Proposal asks to save a challenge's verdict.
type Proposal struct {
	ID              wire.ChallengeID
	Tenant, Subject string
	// Epoch is the challenge's, and it can become a first verdict in no other. The log leaves it out.
	Epoch uint64
	// ExpiresMs is the last time in that epoch at which this may become the first verdict.
	ExpiresMs int64
	Body      []byte
	// CatalogRev is a revision of the catalog whose revocations were all known when the verdict was judged.
	CatalogRev uint64
}

// Saved is a verdict as the ledger holds it.
type Saved struct {
	ID     wire.ChallengeID
	Tenant string
	// Seq counts the tenant's verdicts from 1, and jumps at a restore, a force, or a start of most replicas.
	Seq uint64
	// TimeMs is the ledger's time when the verdict was saved.
	TimeMs int64
	Chain  [32]byte
	Body   []byte
	// First is set in the answer to the proposal that was saved. If that answer is lost, the client sends
	// the proposal again, and takes a verdict with the same body for its own.
	First bool
}

// A Result is the answer to one Proposal.
type Result struct {
	Saved Saved
	Err   error
	// Head and Tail count the bytes that a reply has left off an earlier verdict's body, since they are the proposal's own.
	Head, Tail int
	// Sent is when the client sent the request that this answers. The result shows every erasure that had ended by then.
	Sent time.Time
}

// Head is the end of a tenant's chain. Seq is 0 if it has no verdict.
type Head struct {
	Seq   uint64
	Chain [32]byte
	// TimeMs is the ledger's time at the read: no later verdict of its epoch has an earlier one.
	TimeMs int64
	// Expired is the last verdict whose retention has ended, or 0, and ExpiredChain its chain.
	Expired      uint64
	ExpiredChain [32]byte
	// Floor is above every number that was given before the last restore or force, and below every one since.
	Floor uint64
	// GivenUp does the same for the last log that the ledger gave up while it kept its history, as after a rollback. It is 0 if there was none.
	GivenUp uint64
}

// Lost is above the number of every verdict that the ledger may have lost, and below that of every verdict to come.
func (h Head) Lost() uint64 { return max(h.Floor, h.GivenUp) }

// History returns the history that it was read in. Any founding counts as 1.
func (h Head) History() History { return max(History(h.Floor/1000), 1) }

// A Query selects some of one tenant's verdicts, in order.
type Query struct {
	Tenant string
	// After is the sequence number that the page starts after.
	After uint64
	// Limit is the most verdicts wanted. Zero means as many as fit a page.
	Limit int
	// Bytes, if not zero, ends a page early. The replica sets it.
	Bytes int
	// Subject, if not empty, keeps only that subject's verdicts.
	Subject string
	// Context, if not empty, lets the ledger leave out verdicts that do not have that context. It may keep some of them.
	Context string
	// FromMs and ToMs, if not zero, keep verdicts with FromMs <= TimeMs < ToMs.
	FromMs, ToMs int64
	// Wait is how long to wait for a verdict if there is none yet.
	Wait time.Duration
}

// A Page is the answer to a Query.
type Page struct {
	Saved []Saved
	// Next is the After of the following page.
	Next uint64
	// More says that the following page may have verdicts that are already saved.
	More bool
}

// A Txn changes the catalog if all its conditions hold.
type Txn struct {
	If     []Cond
	Put    []KV
	Delete []string
}

// A Cond requires a key to be at a revision. Revision 0 means absent.
type Cond struct {
	Key string
	Rev uint64
}

// KV is a key and its new value.
type KV struct {
	Key   string
	Value []byte
}

// An Entry is a key of the catalog, with the revision that last wrote it.
type Entry struct {
	Key   string
	Value []byte
	Rev   uint64
}

// Changes bring a copy of the catalog up to revision Rev.
type Changes struct {
	Rev uint64
	// Full says that Put is the whole catalog, and the copy must be dropped.
	Full    bool
	Put     []Entry
	Deleted []string
}

// Status describes the replicas.
type Status struct {
	// Leader is the leader's name, or empty if there is none.
	Leader  string   `json:"leader"`
	Members []Member `json:"members"`
}

// A Member is one replica.
type Member struct {
	Name string `json:"name"`
	Addr string `json:"addr"`
	// Learner is set while a new replica is copying and has no vote.
	Learner bool `json:"learner,omitempty"`
	// Suspended is set from when a voter falls silent until the leader has reinstated it. It is part of no quorum.
	Suspended bool `json:"suspended,omitzero"`
	// Up says that the replica answered. The fields below are its own account.
	Up bool `json:"up"`
	// Release is its program's, and Supports the newest cluster version of that. 0.5.1 says neither.
	Release  string          `json:"release,omitzero"`
	Supports version.Cluster `json:"supports,omitzero"`
	// Recovering says that it has not caught up since it started.
	Recovering bool `json:"recovering,omitempty"`
	// Waiting names the replicas that it must hear from before it takes part.
	Waiting []string `json:"waiting,omitempty"`
	// Problem says why it cannot work, such as a full disk.
	Problem string `json:"problem,omitempty"`
	// Leads says that it takes itself for the leader.
	Leads bool `json:"leads,omitzero"`
	// Led says that it leads, or has lately heard from a leader.
	Led bool `json:"led,omitzero"`
	// Behind names the replicas that it could not commit with now: a leader's slow voters, or those that a follower does not hear.
	Behind []string `json:"behind,omitempty"`
	// Twins names the replicas and coordinators that it knows to be running twice.
	Twins []string `json:"twins,omitempty"`
	// Preferred says that an operator wants it to lead.
	Preferred bool `json:"preferred,omitzero"`
	// Excluded says that it has committed other entries than its peers, and takes no part.
	Excluded bool `json:"excluded,omitzero"`
	// Damaged says that it cannot read its log to the end.
	Damaged bool `json:"damaged,omitzero"`
	// History is that of its last applied entry. Term counts the elections of its latest history.
	History History `json:"history"`
	Term    uint64  `json:"term"`
	Applied uint64  `json:"applied"`
	// Unconfirmed counts, while it has no leader, the entries of its log that it does not know to be committed.
	Unconfirmed uint64 `json:"unconfirmed,omitzero"`
	// Unheard names the coordinators whose marks, while it has no leader, might confirm some of those or show that it lacks others.
	Unheard []string `json:"unheard,omitempty"`
	// Lacks is a mark of entries that it does not have, if a coordinator has shown one while the ledger could not serve.
	Lacks Mark `json:"lacks,omitzero"`
	// HalfForced says that a force was begun, and cannot finish by itself.
	HalfForced bool `json:"half_forced,omitzero"`
	// StandsBy says that it is a spare which no ledger has called on, and so can only guess at the members.
	StandsBy bool `json:"stands_by,omitzero"`
	// Emptied says that it is a spare whose data folder has nothing of a ledger.
	Emptied bool `json:"emptied,omitzero"`
	// Packed is the last entry that has left its log.
	Packed uint64 `json:"packed,omitzero"`
	// Purging counts the erasures and expiries whose data it may still store.
	Purging int `json:"purging,omitzero"`
	// Purged is the revision of the last that it has finished.
	Purged uint64 `json:"purged,omitzero"`
	// PartlyPurged goes further, while a pack that is lost or locked holds some tenants' removals up.
	PartlyPurged PartialPurge `json:"partly_purged,omitzero"`
	// UnlistedFrom is the first revision of a removal whose data a late upload may yet bring back to the archive, or 0 if none can.
	UnlistedFrom uint64 `json:"unlisted_from,omitzero"`
	// PartlyListed has the later removals that no upload can undo either, while locked packs hold up other tenants'.
	PartlyListed PartialPurge `json:"partly_listed,omitzero"`
	// BackupUnfinished says that it leads, and knows of no whole backup under the present keys.
	BackupUnfinished bool `json:"backup_unfinished,omitzero"`
	// BackupTurn is the turn of the archive's claim under which it is writing a backup, or 0.
	BackupTurn uint64 `json:"backup_turn,omitzero"`
	// Epoch and Mark tell a leader's log from a clone's. It gives them once its clock counts in that epoch. 0.8.0 gives neither.
	Epoch uint64 `json:"epoch,string,omitzero"`
	Mark  Mark   `json:"mark,omitzero"`
	// ArchiveProblem says why its archive does not work. It saves verdicts all the same.
	ArchiveProblem string `json:"archive_problem,omitzero"`
	// Lag is how many log entries it is behind the most advanced replica.
	Lag       uint64 `json:"lag"`
	Verdicts  uint64 `json:"verdicts"`
	DiskBytes uint64 `json:"disk_bytes"`
}

// ReadingKind is the kind of catalog entry that tells a tenant of an operator's read. A full disk still takes it.
const ReadingKind = "reading"

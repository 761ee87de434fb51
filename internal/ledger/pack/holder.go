package pack

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/ledger/entry"
)

const (
	holderName     = "holder.json"
	holderVersion  = 1
	maxHolderBytes = 4 << 10
	// keptHolders is more earlier versions than a passing fault leaves.
	keptHolders = 100
	// listHoldersFor leaves time for the put, in a bucket that has kept years of versions.
	listHoldersFor = 4 * time.Second
)

// A Holder says which ledger has the claim, and how far its log has come. A claim alone cannot tell a ledger from another
// cluster's, or from a clone that was started on copies of its disks.
type Holder struct {
	Version int `json:"version"`
	// Founding is the term of the ledger's first entry, which no restore changes. It is 0 if the archive has no holder.
	Founding uint64 `json:"founding,string"`
	// Turn is that of the claim which the rest was written under.
	Turn uint64 `json:"turn"`
	// Epoch is another in a clone, since all of its replicas have started afresh.
	Epoch uint64 `json:"epoch,string"`
	// Term, Index and TimeMs are a mark, which a clone's log lacks once the two have parted.
	Term   uint64 `json:"term,string"`
	Index  uint64 `json:"index"`
	TimeMs int64  `json:"time_ms"`
	// Seldom says that the holder writes far less often, since the bucket has kept many of its earlier versions.
	Seldom bool `json:"seldom,omitzero"`
	// Ships says that the ledger's backup was up to date, so that it too shows whether the ledger runs.
	Ships bool `json:"ships,omitzero"`
	// Late, for Write, says that the ledger keeps a backup which is behind. Such a holder is never Seldom, since a ledger that
	// restarted would then leave its backup alone for many minutes.
	Late bool `json:"-"`
	// SharedRev is set once all replicas have started afresh under this claim. It is the catalog's revision at that start: an
	// original, if this is its clone, has the removals up to there and no later ones.
	SharedRev uint64 `json:"shared_rev,string,omitzero"`
}

// ErrForeign refuses the archive of another cluster.
var ErrForeign = errors.New("the archive is another cluster's: check the address")

// ErrDamagedHolder means that the archive's holder has been read, and makes no sense.
var ErrDamagedHolder = errors.New("it is damaged")

// Mark names a command that the holder has committed.
func (h Holder) Mark() entry.Mark {
	return entry.Mark{Position: entry.Position{Term: h.Term, Index: h.Index}, TimeMs: h.TimeMs}
}

// ReadHolder returns the archive's, or the zero value.
func ReadHolder(ctx context.Context, a Archive) (h Holder, err error) {
	var text []byte
	for range replacedTries {
		content, size, failure := a.Open(ctx, holderName)
		if err = failure; errors.Is(err, fs.ErrNotExist) {
			return Holder{}, nil
		} else if err == nil {
			text, err = io.ReadAll(io.NewSectionReader(content, 0, min(size, maxHolderBytes)))
		}
		if !errors.Is(err, ErrReplaced) {
			break
		}
	}
	if err == nil && (json.Unmarshal(text, &h) != nil || h.Version < 1) {
		err = ErrDamagedHolder
	}
	if err == nil && h.Version != holderVersion {
		err = errors.New("it needs a newer version of this program")
	}
	if err != nil {
		return Holder{}, fmt.Errorf("read %s in the archive: %w", holderName, err)
	}
	return h, nil
}

// Write replaces the archive's, and sets Seldom as it does.
func (h Holder) Write(ctx context.Context, a Archive) error {
	listing, cancel := context.WithTimeout(ctx, listHoldersFor)
	defer cancel()
	earlier, _ := a.Earlier(listing, holderName) // as many as it has found by then, which may be none of very many
	h.Version = holderVersion
	h.Seldom = !h.Late && (len(earlier) > keptHolders || listing.Err() != nil)
	content, err := json.Marshal(h)
	if err == nil {
		err = a.Put(ctx, holderName, bytes.NewReader(content), int64(len(content)))
	}
	if err != nil {
		return fmt.Errorf("put %s in the archive: %w", holderName, err)
	}
	// A listing has the newest first, and the oldest are the first whose locks end.
	for _, v := range earlier[max(len(earlier)-replacedTries, 0):] {
		_ = v.Delete(ctx) // One that is left has no force.
	}
	return nil
}

// EnsureHolder comes before a claim of a new turn. It gives an archive that has no sound holder one of no turn, so that only
// releases before 0.5.0 leave a claim without any.
func EnsureHolder(ctx context.Context, a Archive, founding uint64) error {
	if holder, err := ReadHolder(ctx, a); holder.Founding != 0 || err != nil && !errors.Is(err, ErrDamagedHolder) {
		return err
	}
	return Holder{Founding: founding}.Write(ctx, a)
}

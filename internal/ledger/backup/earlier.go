package backup

import (
	"errors"
	"regexp"

	"regioncheck/internal/ledger/disklog"
)

// earlierFolder is the name to which releases before 0.5.0 moved a backup of an earlier format, as a way back to the release before them.
var earlierFolder = regexp.MustCompile(`^version-[1-4]$`)

// dropEarlier deletes those folders once the ledger has erased or expired anything, since they cannot be purged.
// It is for a backup that is complete, and so takes their place.
func (t *taker) dropEarlier() error {
	if removals, err := t.snapshot.Removals(); err != nil || len(removals) == 0 {
		return err
	}
	names, err := t.fs.List(t.dir)
	for _, name := range names {
		if earlierFolder.MatchString(name) {
			err = errors.Join(err, t.fs.RemoveAll(t.fs.PathJoin(t.dir, name)), disklog.SyncDir(t.fs, t.dir))
		}
	}
	return err
}

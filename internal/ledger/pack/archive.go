package pack

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"
)

// An Archive is an object store.
type Archive interface {
	// Put makes or replaces an object, all or nothing. It replaces a pack only as that was before any of the content was read.
	Put(ctx context.Context, name string, content io.ReaderAt, size int64) error
	// Open returns fs.ErrNotExist if there is no such object.
	Open(ctx context.Context, name string) (content io.ReaderAt, size int64, err error)
	// Delete succeeds if there is no such object.
	Delete(ctx context.Context, name string) error
	// List returns the names that start with a prefix.
	List(ctx context.Context, prefix string) ([]string, error)
	// ListVersions is List, and includes objects of which only earlier versions are left. A name may come more than once.
	ListVersions(ctx context.Context, prefix string) ([]string, error)
	// Earlier returns the versions of an object that the store has kept since they were replaced or deleted.
	Earlier(ctx context.Context, name string) ([]Version, error)
}

// LandsWithin returns how long after a request was sent an archive may still carry it out. The fault model allows
// 15 minutes. An archive can state another bound with a method of this name, which returns 0 for none.
func LandsWithin(a Archive) time.Duration {
	if bounded, ok := a.(interface{ LandsWithin() time.Duration }); ok && bounded.LandsWithin() > 0 {
		return bounded.LandsWithin()
	}
	return 15 * time.Minute
}

// SyncsWithin returns how long an archive may take to make durable a put that it has acknowledged. Some stores answer from
// their memory, which Linux writes out after about 30 s. An archive can state another bound with a method of this name.
func SyncsWithin(a Archive) time.Duration {
	if bounded, ok := a.(interface{ SyncsWithin() time.Duration }); ok {
		return bounded.SyncsWithin()
	}
	return 5 * time.Minute
}

// CheckWritable fails if the archive would refuse this process's puts. It changes nothing, and so is safe in a ledger that has no claim.
// An archive can tell with a method of this name.
func CheckWritable(ctx context.Context, a Archive) error {
	if checker, ok := a.(interface{ CheckWritable(context.Context) error }); ok {
		return checker.CheckWritable(ctx)
	}
	return nil
}

// Tags returns, by name, a tag that changes whenever an object is replaced, for those whose names start with a prefix.
// It returns none unless the archive has a method of this name.
func Tags(ctx context.Context, a Archive, prefix string) (tags map[string]string, _ error) {
	if tagged, ok := a.(interface {
		Tags(context.Context, string) (map[string]string, error)
	}); ok {
		return tagged.Tags(ctx, prefix)
	}
	return tags, nil
}

// A Version is one of an object. Its methods are as an Archive's.
type Version interface {
	Open(ctx context.Context) (content io.ReaderAt, size int64, err error)
	Delete(ctx context.Context) error
}

var (
	// ErrReplaced is an archive's answer to a read of an object that has been replaced since it was opened.
	ErrReplaced = errors.New("it was replaced while it was being read")
	// ErrRepeated is an archive's answer to a put of a pack that succeeded only when it was repeated.
	ErrRepeated = errors.New("an earlier try had no answer, and may yet land")
	// ErrKept means that an archive would not delete an earlier version of an object.
	ErrKept = errors.New("an earlier version holds removed data, and is locked or cannot be deleted")

	errStale = errors.New("it still holds data that has been removed")
	errLeft  = errors.New("the archive still lists a version that should be gone")
)

// ListArchive returns the packs that an archive has. Only their sums are known.
func ListArchive(ctx context.Context, a Archive) ([]Info, error) {
	packs, _, err := listPacks(ctx, a.List)
	return packs, err
}

// ListVersions is ListArchive, and includes packs of which only earlier versions are left.
func ListVersions(ctx context.Context, a Archive) ([]Info, error) {
	packs, _, err := ListReplaced(ctx, a)
	return packs, err
}

// ListReplaced is ListVersions, and also returns the sums of those that have more than one version.
func ListReplaced(ctx context.Context, a Archive) (packs []Info, replaced map[[32]byte]bool, _ error) {
	return listPacks(ctx, a.ListVersions)
}

func listPacks(ctx context.Context, list func(context.Context, string) ([]string, error)) (packs []Info, repeated map[[32]byte]bool, _ error) {
	repeated = map[[32]byte]bool{}
	for _, digit := range "0123456789abcdef" {
		names, err := list(ctx, string(digit))
		if err != nil {
			return nil, nil, fmt.Errorf("list the archive: %w", err)
		}
		slices.Sort(names)
		for i, name := range names {
			var info Info
			sum, _ := hex.DecodeString(strings.TrimSuffix(name, ".pack")) // Another object's name does not come back the same.
			copy(info.Sum[:], sum)
			switch {
			case info.Name() != name:
			case i > 0 && name == names[i-1]:
				repeated[info.Sum] = true
			default:
				packs = append(packs, info)
			}
		}
	}
	return packs, repeated, nil
}

// replacedTries is enough for each replica to purge a pack under a read.
const replacedTries = 5

// UseArchived is Use for the archive's copy.
func (f Folder) UseArchived(ctx context.Context, info *Info, use func(*Reader) error) error {
	for tries := 1; ; tries++ {
		content, size, err := f.Archive.Open(ctx, info.Name())
		if err == nil {
			err = f.useContent(ctx, content, size, info, use)
		}
		if err == nil {
			return nil
		} else if !errors.Is(err, ErrReplaced) || tries == replacedTries {
			return &Error{Info: info, Archived: true, Err: err}
		}
	}
}

// ReadBack returns nil if the archive's copy of a pack is whole and purged, and has all that the file has.
func (f Folder) ReadBack(ctx context.Context, info *Info, p Purge) error {
	return f.UseArchived(ctx, info, func(r *Reader) error {
		if err := p.requirePurged(r); err != nil {
			return err
		}
		return f.checkAgainstFile(ctx, info, r)
	})
}

// NeedsUpload reports whether an error of ReadBack is one that an upload mends.
func NeedsUpload(err error) bool { return Lost(err) || errors.Is(err, errStale) }

// Upload returns nil once the archive's copy of a pack has been read back whole and purged. The file, which must be purged, stays.
// It calls unanswered if a request to put it may yet land.
func (f Folder) Upload(ctx context.Context, info *Info, p Purge, unanswered func()) error {
	// Another replica may have put it there.
	if err := f.ReadBack(ctx, info, p); !NeedsUpload(err) {
		return err
	}
	if err := f.Use(ctx, info, (*Reader).checkSums); err != nil {
		return err
	}
	err := f.withFile(f.Path(info), func(content io.ReaderAt, size int64) error { return f.put(ctx, info, content, size) })
	if err != nil {
		unanswered()
	}
	if err != nil && !errors.Is(err, ErrRepeated) {
		return fmt.Errorf("put %s in the archive: %w", info.Name(), err)
	}
	if f.slices(info) { // Each has been read back.
		return nil
	}
	return f.ReadBack(ctx, info, p)
}

func (f Folder) slices(info *Info) bool { return f.Slicing && f.large(info) }

// put uploads a whole pack, as it is or as slices.
func (f Folder) put(ctx context.Context, info *Info, content io.ReaderAt, size int64) error {
	if !f.slices(info) {
		return f.Archive.Put(ctx, info.Name(), content, size)
	}
	return Folder{}.useContent(ctx, content, size, info, func(whole *Reader) error { return f.putSlices(ctx, info, whole) })
}

// Discard deletes every version of a pack from the archive. It leaves a tombstone for slices that may yet land.
func (f Folder) Discard(ctx context.Context, info *Info) error {
	if err := f.markDiscarded(ctx, info); err != nil {
		return err
	}
	if err := DiscardAll(ctx, f.Archive, slicePrefix(info)); err != nil {
		return err
	}
	if err := f.Archive.Delete(ctx, info.Name()); err != nil {
		return fmt.Errorf("delete %s from the archive: %w", info.Name(), err)
	}
	if err := DeleteEarlier(ctx, f.Archive, info.Name()); err != nil {
		return err
	}
	return f.requireGone(ctx, info)
}

// requireGone takes only a listing's word that an object has no version. A gateway's "not found" is no proof.
func (f Folder) requireGone(ctx context.Context, info *Info) error {
	names, err := f.Archive.ListVersions(ctx, info.Name())
	if err == nil && slices.Contains(names, info.Name()) {
		err = errLeft
	}
	if err != nil {
		return fmt.Errorf("%s in the archive: %w", info.Name(), err)
	}
	return nil
}

// Archived reports whether the archive has any version of a pack.
func (f Folder) Archived(ctx context.Context, info *Info) (bool, error) {
	err := f.requireGone(ctx, info)
	if errors.Is(err, errLeft) {
		return true, nil
	}
	return false, err
}

// PurgeEarlier deletes the earlier versions of a pack that hold removed data, or may. One of them could be the last
// good copy, so it first reads all of the current one.
func (f Folder) PurgeEarlier(ctx context.Context, info *Info, p Purge) error {
	if !p.Concerns(info) {
		return nil
	}
	if f.large(info) || f.strays {
		if err := f.purgeEarlierSlices(ctx, info); err != nil {
			return err
		}
	}
	return deleteEarlier(ctx, f.Archive, info.Name(), func(v Version) (stale bool, _ error) {
		content, size, err := v.Open(ctx)
		if err == nil {
			err = f.useContent(ctx, content, size, info, func(r *Reader) (err error) {
				stale, err = p.Stale(r)
				return err
			})
		}
		if !stale && !Lost(err) {
			return false, err
		}
		return true, f.UseArchived(ctx, info, check(ctx))
	})
}

// deleteEarlier succeeds only once a listing has no version that is due.
func deleteEarlier(ctx context.Context, a Archive, name string, due func(Version) (bool, error)) (err error) {
	for tries, deleted := 0, true; deleted && err == nil; tries++ {
		if deleted, err = deleteListed(ctx, a, name, due); deleted && err == nil && tries == replacedTries {
			err = errLeft
		}
	}
	if err != nil {
		return fmt.Errorf("%s in the archive: %w", name, err)
	}
	return nil
}

func deleteListed(ctx context.Context, a Archive, name string, due func(Version) (bool, error)) (deleted bool, _ error) {
	versions, err := a.Earlier(ctx, name)
	for i := 0; i < len(versions) && err == nil; i++ {
		var goes bool
		if goes, err = due(versions[i]); goes && err == nil {
			if deleted, err = true, versions[i].Delete(ctx); err != nil {
				err = fmt.Errorf("%w: %w", ErrKept, err)
			}
		}
	}
	return deleted, err
}

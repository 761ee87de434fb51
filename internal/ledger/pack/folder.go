package pack

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/entry"
)

// An Error says which pack cannot be read.
type Error struct {
	Info *Info
	// Archived is set if it was looked for in the archive.
	Archived bool
	Err      error
}

func (e *Error) Error() string {
	if e.Archived {
		return fmt.Sprintf("cannot read %s in the archive: %v", e.Info.Name(), e.Err)
	}
	return fmt.Sprintf("cannot read %s on disk: %v", e.Info.Name(), e.Err)
}

func (e *Error) Unwrap() error { return e.Err }

// Is makes a failure in the archive an entry.ErrArchive.
func (e *Error) Is(target error) bool { return e.Archived && target == entry.ErrArchive }

// Lost reports whether an error is of a pack that is missing or altered, and not merely out of reach.
func Lost(err error) bool { return errors.Is(err, ErrAltered) || errors.Is(err, fs.ErrNotExist) }

// unfinished is the file that is being written.
const unfinished = "unfinished"

// syncBytes keeps a pack from filling the disk's queue ahead of the log's syncs.
const syncBytes = 512 << 10

// A Folder holds packs. One goroutine at a time may change it.
type Folder struct {
	FS  vfs.FS
	Dir string
	// Archive, if set, has the packs that the folder lacks.
	Archive Archive
	// Removals, if set, let a read tell a block that has expired from one that is lost.
	Removals *Removals
	// Slicing makes it upload large packs as slices. LeastSliced, if not zero, is how many verdicts make a pack large.
	Slicing     bool
	LeastSliced uint64
	// strays is set for packs that no snapshot here names, whose upload may not have ended.
	strays bool
}

// Path returns that of a pack's file.
func (f Folder) Path(info *Info) string { return f.FS.PathJoin(f.Dir, info.Name()) }

// Has reports whether the folder has a file for the pack.
func (f Folder) Has(info *Info) bool {
	_, err := f.FS.Stat(f.Path(info))
	return err == nil
}

// Use opens a pack, wherever it is. Any error is an *Error.
func (f Folder) Use(ctx context.Context, info *Info, use func(*Reader) error) error {
	err := f.useFile(ctx, f.Path(info), info, use)
	switch {
	case err == nil:
		return nil
	case !errors.Is(err, fs.ErrNotExist):
		return &Error{Info: info, Err: err}
	case f.Archive == nil:
		return &Error{Info: info, Err: fmt.Errorf("%w, and no archive is configured", fs.ErrNotExist)}
	}
	return f.UseArchived(ctx, info, use)
}

func (f Folder) withFile(path string, use func(content io.ReaderAt, size int64) error) error {
	file, err := f.FS.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	stat, err := file.Stat()
	if err != nil {
		return err
	}
	return use(file, stat.Size())
}

func (f Folder) useFile(ctx context.Context, path string, info *Info, use func(*Reader) error) error {
	f.Archive = nil // A file is never a head.
	return f.withFile(path, func(content io.ReaderAt, size int64) error { return f.useContent(ctx, content, size, info, use) })
}

func (f Folder) useContent(ctx context.Context, content io.ReaderAt, size int64, info *Info, use func(*Reader) error) error {
	r, err := openUntil(ctx, content, size, info, f.Archive)
	if err != nil {
		return err
	}
	r.removals = f.Removals
	if r.Sliced() {
		r.sliced.unfinished = f.strays
	}
	return use(r)
}

func check(ctx context.Context) func(*Reader) error {
	return func(r *Reader) error { return r.Check(ctx) }
}

// Check reads all of a pack, wherever it is.
func (f Folder) Check(ctx context.Context, info *Info) error { return f.Use(ctx, info, check(ctx)) }

// Save durably adds or replaces the pack that write writes, once it has read it back.
func (f Folder) Save(ctx context.Context, write func(io.Writer) (Info, error)) (Info, error) {
	if err := disklog.MakeDir(f.FS, f.Dir); err != nil {
		return Info{}, err
	}
	path := f.FS.PathJoin(f.Dir, unfinished)
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return Info{}, err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: syncBytes})
	info, err := write(file)
	if err = errors.Join(err, file.Sync(), file.Close()); err == nil {
		err = Folder{FS: f.FS}.useFile(ctx, path, &info, check(ctx)) // A peer may know of later expiries.
	}
	if err == nil {
		err = f.FS.Rename(path, f.Path(&info))
	}
	if err != nil {
		return Info{}, errors.Join(err, f.FS.RemoveAll(path))
	}
	return info, disklog.SyncDir(f.FS, f.Dir)
}

// Keep deletes every file but those of the given packs.
func (f Folder) Keep(packs []Info) error {
	names, err := f.Names()
	strays := make(map[string]bool, len(names))
	for _, name := range names {
		strays[name] = true
	}
	for i := len(packs) - 1; i >= 0 && len(strays) > 0; i-- {
		delete(strays, packs[i].Name())
	}
	for name := range strays {
		err = errors.Join(err, f.FS.Remove(f.FS.PathJoin(f.Dir, name)))
	}
	if len(strays) > 0 {
		err = errors.Join(err, f.Sync())
	}
	return err
}

// Sync makes the folder's list of files durable.
func (f Folder) Sync() error {
	return errors.Join(disklog.MakeDir(f.FS, f.Dir), disklog.SyncDir(f.FS, f.Dir))
}

// Names lists the folder's files.
func (f Folder) Names() ([]string, error) {
	names, err := f.FS.List(f.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

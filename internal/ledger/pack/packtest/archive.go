// Package packtest has an archive in memory that can be made to fail.
package packtest

import (
	"bytes"
	"context"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/internal/ledger/pack"
)

// An Archive is a pack.Archive. The zero value is empty and works.
type Archive struct {
	// Objects has the bytes of each, by name.
	Objects sync.Map
	// Fault, if set, is asked before and after each put and delete, and before each open and read.
	Fault atomic.Pointer[func(ctx context.Context) error]
	// Versioned keeps what is replaced or deleted, and Locked refuses to delete that.
	Versioned bool
	Locked    atomic.Bool
	// LockedFor refuses that for so long after each has been replaced or deleted.
	LockedFor time.Duration
	// Deaf reports that it has deleted an earlier version, and keeps it.
	Deaf atomic.Bool
	// SyncsAfter is the bound that it states for making a put durable.
	SyncsAfter time.Duration

	replacing sync.Mutex
	earlier   sync.Map // of *version
}

type version struct {
	archive *Archive
	name    string
	content []byte
	since   time.Time
}

func (v *version) Open(context.Context) (io.ReaderAt, int64, error) {
	return bytes.NewReader(v.content), int64(len(v.content)), nil
}

func (v *version) Delete(context.Context) error {
	if v.archive.Locked.Load() || time.Since(v.since) < v.archive.LockedFor {
		return fs.ErrPermission
	} else if v.archive.Deaf.Load() {
		return nil
	}
	v.archive.earlier.Delete(v)
	return nil
}

// SyncsWithin is for pack.SyncsWithin.
func (a *Archive) SyncsWithin() time.Duration { return a.SyncsAfter }

func (a *Archive) keep(name string, old any) {
	if content, found := old.([]byte); found && a.Versioned {
		a.earlier.Store(&version{a, name, content, time.Now()}, nil)
	}
}

// Earlier finds none unless the archive is Versioned.
func (a *Archive) Earlier(ctx context.Context, name string) (versions []pack.Version, _ error) {
	for key := range a.earlier.Range {
		if v, _ := key.(*version); v.name == name {
			versions = append(versions, v)
		}
	}
	return versions, a.fault(ctx)
}

// List returns the names in any order.
func (a *Archive) List(ctx context.Context, prefix string) (names []string, _ error) {
	for key := range a.Objects.Range {
		if name, _ := key.(string); strings.HasPrefix(name, prefix) {
			names = append(names, name)
		}
	}
	return names, a.fault(ctx)
}

// Tags is for pack.Tags.
func (a *Archive) Tags(ctx context.Context, prefix string) (map[string]string, error) {
	tags := map[string]string{}
	for key, stored := range a.Objects.Range {
		if name, _ := key.(string); strings.HasPrefix(name, prefix) {
			content, _ := stored.([]byte)
			tags[name] = fmt.Sprint(crc32.ChecksumIEEE(content))
		}
	}
	return tags, a.fault(ctx)
}

// ListVersions returns the names in any order.
func (a *Archive) ListVersions(ctx context.Context, prefix string) ([]string, error) {
	names, err := a.List(ctx, prefix)
	for key := range a.earlier.Range {
		if v, _ := key.(*version); strings.HasPrefix(v.name, prefix) {
			names = append(names, v.name)
		}
	}
	return names, err
}

func (a *Archive) fault(ctx context.Context) error {
	if fault := a.Fault.Load(); fault != nil {
		return (*fault)(ctx)
	}
	return nil
}

// Put may store the object and still fail.
func (a *Archive) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if err := a.fault(ctx); err != nil {
		return err
	}
	before, _ := a.Objects.Load(name)
	b, err := io.ReadAll(io.NewSectionReader(content, 0, size))
	if err != nil {
		return err
	}
	a.replace(name, before, b)
	return a.fault(ctx)
}

// replace is conditional for the objects that many jobs change at once. A pack is replaced regardless, as by a put that lands late.
func (a *Archive) replace(name string, before any, content []byte) {
	a.replacing.Lock()
	defer a.replacing.Unlock()
	now, _ := a.Objects.Load(name)
	was, _ := before.([]byte)
	if is, _ := now.([]byte); (strings.HasSuffix(name, pack.ShardSuffix) || strings.HasSuffix(name, pack.SliceSuffix)) && !bytes.Equal(was, is) {
		return
	}
	old, _ := a.Objects.Swap(name, content)
	a.keep(name, old)
}

// Delete may delete the object and still fail.
func (a *Archive) Delete(ctx context.Context, name string) error {
	if err := a.fault(ctx); err != nil {
		return err
	}
	old, _ := a.Objects.LoadAndDelete(name)
	a.keep(name, old)
	return a.fault(ctx)
}

// Open returns the object as it is now.
func (a *Archive) Open(ctx context.Context, name string) (io.ReaderAt, int64, error) {
	if err := a.fault(ctx); err != nil {
		return nil, 0, err
	}
	stored, _ := a.Objects.Load(name)
	b, found := stored.([]byte)
	if !found {
		return nil, 0, fs.ErrNotExist
	}
	return readerFunc(func(into []byte, offset int64) (int, error) {
		if err := a.fault(ctx); err != nil {
			return 0, err
		}
		return bytes.NewReader(b).ReadAt(into, offset)
	}), int64(len(b)), nil
}

type readerFunc func([]byte, int64) (int, error)

func (f readerFunc) ReadAt(b []byte, offset int64) (int, error) { return f(b, offset) }

// Names lists the packs.
func (a *Archive) Names() (names []string) {
	for name := range a.Objects.Range {
		if text, _ := name.(string); strings.HasSuffix(text, ".pack") {
			names = append(names, text)
		}
	}
	return names
}

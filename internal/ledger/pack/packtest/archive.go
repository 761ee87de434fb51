// Package packtest has an archive in memory that can be made to fail.
package packtest

import (
	"bytes"
	"context"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
)

// An Archive is a pack.Archive. The zero value is empty and works.
type Archive struct {
	// Objects has the bytes of each, by name.
	Objects sync.Map
	// Fault, if set, is asked before and after each put and delete, and before each open and read.
	Fault atomic.Pointer[func(ctx context.Context) error]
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
	b, err := io.ReadAll(io.NewSectionReader(content, 0, size))
	if err != nil {
		return err
	}
	a.Objects.Store(name, b)
	return a.fault(ctx)
}

// Delete may delete the object and still fail.
func (a *Archive) Delete(ctx context.Context, name string) error {
	if err := a.fault(ctx); err != nil {
		return err
	}
	a.Objects.Delete(name)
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

// Names lists the objects.
func (a *Archive) Names() (names []string) {
	for name := range a.Objects.Range {
		text, _ := name.(string)
		names = append(names, text)
	}
	return names
}

package pack

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"

	"regioncheck/internal/base/parallel"
)

// ShardSuffix ends the name of a part of the search index. An archive replaces one on the same condition as a pack.
const ShardSuffix = ".shard"

const (
	// requestsAtOnce is how many small objects one call works on.
	requestsAtOnce = 16
	// tagBytes is the length of the hash with which an object for SwapObject ends.
	tagBytes = 32
)

// ReadObject returns all of a small object.
func ReadObject(ctx context.Context, a Archive, name string) ([]byte, error) {
	return readEnd(ctx, a, name, maxPart)
}

// ReadStart returns the first bytes of an opened object. That takes one request, where io.ReadAll makes one for each size of its buffer.
func ReadStart(content io.ReaderAt, size int64) ([]byte, error) {
	b := make([]byte, size)
	_, err := io.ReadFull(io.NewSectionReader(content, 0, size), b)
	return b, err
}

// readEnd returns up to so many of an object's last bytes.
func readEnd(ctx context.Context, a Archive, name string, most int64) (b []byte, _ error) {
	const mostTries = 100 // Many jobs may be taking turns at one shard.
	for tries := 1; ; tries++ {
		content, size, err := a.Open(ctx, name)
		if err == nil {
			b = make([]byte, min(size, most))
			_, err = io.ReadFull(io.NewSectionReader(content, size-int64(len(b)), int64(len(b))), b)
		}
		if err == nil {
			return b, nil
		} else if !errors.Is(err, ErrReplaced) || tries == mostTries {
			return nil, fmt.Errorf("read %s in the archive: %w", name, err)
		}
	}
}

// PutObject makes or replaces a small object.
func PutObject(ctx context.Context, a Archive, name string, content []byte) error {
	if err := a.Put(ctx, name, bytes.NewReader(content), int64(len(content))); err != nil && !errors.Is(err, ErrRepeated) {
		return fmt.Errorf("put %s in the archive: %w", name, err)
	}
	return nil
}

// PutIf is a put that ends with the condition's error, if it has one. It asks when the content, which must not be empty, is
// first read, and so after the archive has fixed the version that it replaces. Any later change of the object defeats the put.
func PutIf(ctx context.Context, a Archive, name string, content io.ReaderAt, size int64, condition func(context.Context) error) error {
	var answer atomic.Pointer[error]
	ask := sync.OnceValue(func() error {
		err := condition(ctx)
		answer.Store(&err)
		return err
	})
	err := a.Put(ctx, name, guardedContent{content, ask}, size)
	if refusal := answer.Load(); refusal != nil {
		return cmp.Or(*refusal, err)
	}
	return err
}

type guardedContent struct {
	content io.ReaderAt
	ask     func() error
}

func (g guardedContent) ReadAt(b []byte, offset int64) (int, error) {
	if err := g.ask(); err != nil {
		return 0, err
	}
	return g.content.ReadAt(b, offset)
}

// SwapObject replaces an object that ends with its own hash, unless it has changed since it was read. It reports whether it then saw the new one there.
func SwapObject(ctx context.Context, a Archive, name string, old, next []byte) (bool, error) {
	require := func(wanted []byte) error {
		tag, err := readEnd(ctx, a, name, tagBytes)
		if err == nil && !bytes.Equal(tag, wanted[len(wanted)-tagBytes:]) {
			return ErrReplaced
		}
		return err
	}
	err := PutIf(ctx, a, name, bytes.NewReader(next), int64(len(next)), func(context.Context) error { return require(old) })
	if err == nil || errors.Is(err, ErrRepeated) {
		err = require(next)
	}
	if errors.Is(err, ErrReplaced) {
		return false, ctx.Err()
	} else if err != nil {
		return false, fmt.Errorf("replace %s in the archive: %w", name, err)
	}
	return true, nil
}

// DeleteEarlier deletes every version of an object but the current one.
func DeleteEarlier(ctx context.Context, a Archive, name string) error {
	return deleteEarlier(ctx, a, name, func(Version) (bool, error) { return true, nil })
}

// DiscardAll deletes every version of the objects whose names start with a prefix.
func DiscardAll(ctx context.Context, a Archive, prefix string) error {
	for _, step := range []func(name string) error{
		func(name string) error { return a.Delete(ctx, name) },
		func(name string) error { return DeleteEarlier(ctx, a, name) },
		func(name string) error { return fmt.Errorf("%s in the archive: %w", name, errLeft) },
	} {
		names, err := a.ListVersions(ctx, prefix)
		if err != nil || len(names) == 0 {
			return err
		}
		slices.Sort(names)
		if err := parallel.Try(requestsAtOnce, slices.Compact(names), func(_ int, name *string) error { return step(*name) }); err != nil {
			return err
		}
	}
	return nil
}

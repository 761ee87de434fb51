package archive

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"

	"regioncheck/internal/ledger/pack"
)

const (
	// probeName is a small object on which conditions are tried. It is never deleted, so it also shows whether listings work.
	probeName    = "conditions"
	probeContent = "regioncheck tests conditional puts on this object.\n"
	// noTag is no object's.
	noTag = "00000000000000000000000000000000"
	// probeEvery is how long a store that has passed is trusted. A gateway may be put before it at any time.
	probeEvery = 10 * time.Minute
	// replacingTries allows for the other replicas, whose own probes may each come first once.
	replacingTries = 10
)

var errUnconditional = errors.New("the store does not honour If-Match and If-None-Match on a put, " +
	"so a late upload could bring erased data back: move the archive to a store that does")

var errIrreplaceable = errors.New("the store refuses a put whose If-Match is true, " +
	"so erased data could never leave it: mend its gateway, or move the archive to another store")

// Put replaces a pack only as it was when the call began. A put that seems to have failed can still land much later, and
// would otherwise undo a purge. Callers read a pack back, so Put also succeeds if another's put has come first.
func (b *bucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if err := b.requireConditions(ctx); err != nil {
		return err
	}
	if !slices.Contains([]string{".pack", pack.SliceSuffix, pack.ShardSuffix}, path.Ext(name)) {
		_, err := b.put(ctx, name, content, size, minio.PutObjectOptions{})
		return err
	}
	if err := b.requireReplacing(ctx); err != nil {
		return err
	}
	before, err := b.current(name).stat(ctx)
	condition := ifMatch(before.ETag)
	if missing(err) {
		condition = ifAbsent()
	} else if err != nil {
		return err
	}
	tries, err := b.put(ctx, name, content, size, condition)
	if unmet(err) {
		if now, failure := b.current(name).stat(ctx); failure == nil && strong(now.ETag) != strong(before.ETag) {
			err = nil
		}
	}
	if err == nil && tries > 1 {
		return pack.ErrRepeated
	}
	return err
}

// put also counts its requests, since the library repeats one with no word.
func (b *bucket) put(ctx context.Context, name string, content io.ReaderAt, size int64, options minio.PutObjectOptions) (tries int32, _ error) {
	options.DisableMultipart = true
	options.SendContentMd5 = true
	options.ServerSideEncryption = b.encryption
	options.DisableContentSha256 = size == 0 // Over plain HTTP the library would stream it, with no Content-Length.
	var sent atomic.Int32
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { sent.Add(1) }})
	stored, err := b.client.Client.PutObject(traced, b.name, b.key(name), io.NewSectionReader(content, 0, size), size, options)
	b.noteVersion(stored.VersionID)
	return sent.Load(), err
}

// requireConditions returns nil once the store has refused a put for each kind of condition.
func (b *bucket) requireConditions(ctx context.Context) error {
	if passed := b.probed.Load(); passed != nil && time.Since(*passed) < probeEvery {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, b.patience)
	defer cancel()
	for i, condition := range []minio.PutObjectOptions{ifAbsent(), ifAbsent(), ifMatch(noTag)} {
		mayCreate := i == 0
		switch _, err := b.put(ctx, probeName, strings.NewReader(probeContent), int64(len(probeContent)), condition); {
		case unmet(err), err == nil && mayCreate:
		case err == nil, minio.ToErrorResponse(err).StatusCode == http.StatusNotImplemented:
			return errUnconditional
		default:
			return fmt.Errorf("try a conditional put: %w", err)
		}
	}
	b.probed.Store(new(time.Now()))
	return nil
}

// requireReplacing returns nil once the store has taken a put whose If-Match is true, as every purge needs. That leaves a
// version of the probe, so one success serves for good. The backup needs no such put, and does not wait for this.
func (b *bucket) requireReplacing(ctx context.Context) error {
	if b.replaces.Load() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, b.patience)
	defer cancel()
	for range replacingTries {
		probe, err := b.current(probeName).stat(ctx)
		if err == nil {
			_, err = b.put(ctx, probeName, strings.NewReader(probeContent), int64(len(probeContent)), ifMatch(probe.ETag))
		}
		if err == nil {
			return b.requireOneOfTwo(ctx)
		} else if !unmet(err) {
			b.probed.Store(nil) // The probe may have to be made again.
			return fmt.Errorf("try a conditional put: %w", err)
		}
	}
	return errIrreplaceable
}

// CheckWritable is for pack.CheckWritable. A store judges a put's key before its condition, so one that is refused only for that will do.
func (b *bucket) CheckWritable(ctx context.Context) error {
	_, err := b.put(ctx, probeName, strings.NewReader(probeContent), int64(len(probeContent)), ifMatch(noTag))
	if unmet(err) || missing(err) {
		return nil
	}
	return err
}

func ifAbsent() (options minio.PutObjectOptions) {
	options.SetMatchETagExcept("*")
	return options
}

func ifMatch(etag string) (options minio.PutObjectOptions) {
	options.SetMatchETag(strong(etag))
	return options
}

// strong returns the store's own tag, which a proxy may have marked as weak. A weak one satisfies no If-Match (RFC 9110, 13.1.1).
func strong(etag string) string { return strings.TrimPrefix(etag, `W/"`) }

// unmet reports whether a put was refused for its condition, or for another conditional put that was under way.
func unmet(err error) bool {
	status := minio.ToErrorResponse(err).StatusCode
	return status == http.StatusPreconditionFailed || status == http.StatusConflict
}

// Package archive keeps packs in an object store, through the S3 API.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"golang.org/x/sync/semaphore"

	"regioncheck/internal/ledger/pack"
)

// These keep an answer that stalls from holding up its caller for ever. A listing has many pages.
const (
	requestTimeout = time.Minute
	listTimeout    = 3 * time.Minute
)

type bucket struct {
	client       minio.Core
	name, prefix string
	encryption   encrypt.ServerSide
	// versioned is set once the store has named a version.
	versioned atomic.Bool
	// probed is when the store last showed that it takes conditional puts.
	probed atomic.Pointer[time.Time]
	// replaces is set once it has taken a put whose If-Match was true, and only one of two that overlapped.
	replaces atomic.Bool
	// probingOverlap is held to find that out. It guards overlappedAt, which is when the store last took both.
	probingOverlap *semaphore.Weighted
	overlappedAt   time.Time
	// patience bounds a request that moves little data.
	patience time.Duration
	// landsWithin is 0 unless the environment states it.
	landsWithin time.Duration
}

// New returns the archive at https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, or nil for an empty
// address. It sends nothing yet. Its key, its region and any bound on late requests come from the environment, and from nowhere else.
func New(address string) (pack.Archive, error) {
	if address == "" {
		return nil, nil //nolint:nilnil // an archive is optional
	}
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || u.User != nil {
		return nil, errors.New("an archive is named https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, with no key in it")
	}
	b := &bucket{patience: requestTimeout, probingOverlap: semaphore.NewWeighted(1)}
	b.name, b.prefix, _ = strings.Cut(strings.Trim(u.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(b.name); err != nil {
		return nil, fmt.Errorf("the archive's address must have a bucket after its host: %w", err)
	}
	if b.encryption, err = encryption(u.RawQuery); err != nil {
		return nil, err
	}
	b.landsWithin, err = boundFromEnvironment()
	if err != nil {
		return nil, err
	}
	key, err := keyFromEnvironment()
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(u.Scheme == "https")
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(u.Host, &minio.Options{
		Creds: key, Secure: u.Scheme == "https", MaxRetries: 3,
		Transport: &hedger{next: transport, lately: map[requestKind]time.Duration{}},
		Region:    cmp.Or(os.Getenv("AWS_REGION"), s3utils.GetRegionFromURL(*u), "us-east-1"),
	})
	if err != nil {
		return nil, err
	}
	b.client = *client
	return b, nil
}

func encryption(query string) (encrypt.ServerSide, error) {
	switch kmsKey, named := strings.CutPrefix(query, "sse=aws:kms&kms-key="); {
	case query == "":
		return nil, nil //nolint:nilnil // the bucket's default applies
	case query == "sse=AES256":
		return encrypt.NewSSE(), nil
	case query == "sse=aws:kms":
		return encrypt.NewSSEKMS("", nil)
	case named && kmsKey != "" && !strings.Contains(kmsKey, "&"):
		return encrypt.NewSSEKMS(kmsKey, nil)
	}
	return nil, errors.New("the archive's address may end only in ?sse=AES256, ?sse=aws:kms or ?sse=aws:kms&kms-key=ID")
}

// boundVariable is for a store that is known to carry out or drop every request sooner or later than pack.LandsWithin assumes, as a
// test's does. Too short a time lets an erasure be called purged while an upload can still bring its data back.
const boundVariable = "REGIONCHECK_ARCHIVE_LANDS_WITHIN"

func boundFromEnvironment() (time.Duration, error) {
	text := os.Getenv(boundVariable)
	if text == "" {
		return 0, nil
	}
	bound, err := time.ParseDuration(text)
	if err != nil || bound <= 0 {
		return 0, fmt.Errorf("%s must be a time such as 15m, and not %.40q", boundVariable, text)
	}
	return bound, nil
}

// LandsWithin is for pack.LandsWithin.
func (b *bucket) LandsWithin() time.Duration { return b.landsWithin }

// String returns the archive's address.
func (b *bucket) String() string { return b.client.EndpointURL().JoinPath(b.name, b.prefix).String() }

// backupPrefix starts the names of the continuous backup's objects, of which tens of thousands come and go in a day.
const backupPrefix = "backup-"

// key gives each pack's slices, each segment's shards and the backup a folder of their own. To list the versions of one
// object, SeaweedFS reads all of its folder. A prefix of such names must therefore reach the second hyphen.
func (b *bucket) key(name string) string {
	if words := strings.SplitN(name, "-", 3); len(words) == 3 && (words[0] == "slice" || words[0] == "shard") {
		return path.Join(b.prefix, words[0]+"s", words[1], name)
	}
	if strings.HasPrefix(name, backupPrefix) {
		return path.Join(b.prefix, "backup", name)
	}
	return path.Join(b.prefix, name)
}

func (b *bucket) current(name string) version { return version{bucket: b, key: b.key(name)} }

func (b *bucket) Delete(ctx context.Context, name string) error {
	if strings.HasPrefix(name, backupPrefix) && b.versioned.Load() {
		// Deleting by version leaves no delete marker, which every later listing of versions would have to pass.
		switch info, err := b.current(name).stat(ctx); {
		case missing(err): // Some stores go on listing an object from before versioning, under any number of markers.
			return pack.DeleteEarlier(ctx, b, name)
		case err != nil:
			return err
		case (version{b, b.key(name), info.VersionID}).Delete(ctx) == nil:
			return nil
		}
	}
	return b.current(name).Delete(ctx)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReaderAt, int64, error) {
	return b.current(name).Open(ctx)
}

// A version of an object is the current one if it has no id.
type version struct {
	bucket  *bucket
	key, id string
}

func missing(err error) bool {
	code := minio.ToErrorResponse(err).Code
	return code == minio.NoSuchKey || code == minio.NoSuchVersion
}

func (v version) Delete(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, v.bucket.patience)
	defer cancel()
	if err := v.bucket.client.RemoveObject(ctx, v.bucket.name, v.key, minio.RemoveObjectOptions{VersionID: v.id}); !missing(err) {
		return err
	}
	return nil
}

func (v version) stat(ctx context.Context) (minio.ObjectInfo, error) {
	ctx, cancel := context.WithTimeout(ctx, v.bucket.patience)
	defer cancel()
	info, err := v.bucket.client.StatObject(ctx, v.bucket.name, v.key, minio.StatObjectOptions{VersionID: v.id})
	v.bucket.noteVersion(info.VersionID)
	// S3 gives 403 for a missing object if the key may list only a prefix of the bucket.
	if v.id == "" && minio.ToErrorResponse(err).StatusCode == http.StatusForbidden {
		name := path.Base(v.key)
		if names, failure := v.bucket.List(ctx, name); failure == nil && !slices.Contains(names, name) {
			err = minio.ErrorResponse{Code: minio.NoSuchKey}
		}
	}
	return info, err
}

func (v version) Open(ctx context.Context) (io.ReaderAt, int64, error) {
	info, err := v.stat(ctx)
	if missing(err) {
		return nil, 0, fs.ErrNotExist
	} else if err == nil && info.Size < 0 {
		return nil, 0, errors.New("the archive, or a proxy before it, does not give an object's size")
	}
	return io.NewSectionReader(opened{ctx, v, info.ETag}, 0, info.Size), info.Size, unreachable(err)
}

// unreachable hides an error's kind, so that a connection that ends is not taken for an object that does.
func unreachable(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

// Each read of an opened object is one request for exactly that range.
type opened struct {
	ctx context.Context
	version
	etag string
}

// ReadAt compares the tags itself, as they may be weak.
func (o opened) ReadAt(b []byte, offset int64) (int, error) {
	options := minio.GetObjectOptions{VersionID: o.id}
	if err := options.SetRange(offset, offset+int64(len(b))-1); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(o.ctx, o.bucket.patience)
	defer cancel()
	body, info, _, err := o.bucket.client.GetObject(ctx, o.bucket.name, o.key, options)
	if missing(err) || minio.ToErrorResponse(err).StatusCode == http.StatusRequestedRangeNotSatisfiable {
		return 0, pack.ErrReplaced
	} else if err != nil {
		return 0, unreachable(err)
	}
	defer body.Close()
	if strong(info.ETag) != strong(o.etag) {
		return 0, pack.ErrReplaced
	} else if offset > 0 && info.Size > int64(len(b)) {
		return 0, errors.New("the archive, or a proxy before it, ignores the range of a read")
	}
	n, err := io.ReadFull(body, b)
	return n, unreachable(err)
}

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
	"net/http/httptrace"
	"net/url"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/encrypt"
	"github.com/minio/minio-go/v7/pkg/s3utils"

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
	// patience bounds a request that moves little data.
	patience time.Duration
}

// New returns the archive at https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, or nil for an empty
// address. It sends nothing yet. Its key and region come from the environment, and from nowhere else.
func New(address string) (pack.Archive, error) {
	if address == "" {
		return nil, nil //nolint:nilnil // an archive is optional
	}
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || u.User != nil {
		return nil, errors.New("an archive is named https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, with no key in it")
	}
	b := &bucket{patience: requestTimeout}
	b.name, b.prefix, _ = strings.Cut(strings.Trim(u.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(b.name); err != nil {
		return nil, fmt.Errorf("the archive's address must have a bucket after its host: %w", err)
	}
	if b.encryption, err = encryption(u.RawQuery); err != nil {
		return nil, err
	}
	key, err := keyFromEnvironment()
	if err != nil {
		return nil, err
	}
	client, err := minio.NewCore(u.Host, &minio.Options{
		Creds: key, Secure: u.Scheme == "https", MaxRetries: 3,
		Region: cmp.Or(os.Getenv("AWS_REGION"), s3utils.GetRegionFromURL(*u), "us-east-1"),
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

// String returns the archive's address.
func (b *bucket) String() string { return b.client.EndpointURL().JoinPath(b.name, b.prefix).String() }

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// Put replaces a pack only as it was when the call began, if the store takes conditions. A put that seems to have
// failed can still land much later, and would then undo a purge. Callers read a pack back, whoever has put it.
func (b *bucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	plain := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, ServerSideEncryption: b.encryption}
	put := func(options minio.PutObjectOptions) error {
		var tries atomic.Int32 // The library repeats a request with no word.
		traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteHeaders: func() { tries.Add(1) }})
		_, err := b.client.Client.PutObject(traced, b.name, b.key(name), io.NewSectionReader(content, 0, size), size, options)
		if err == nil && tries.Load() > 1 && path.Ext(name) == ".pack" {
			return pack.ErrRepeated
		}
		return err
	}
	if path.Ext(name) != ".pack" {
		return put(plain)
	}
	conditional := plain
	before, err := version{bucket: b, key: b.key(name)}.stat(ctx)
	switch {
	case missing(err):
		conditional.SetMatchETagExcept("*")
	case err != nil:
		return err
	default:
		conditional.SetMatchETag(before.ETag)
	}
	err = put(conditional)
	switch minio.ToErrorResponse(err).StatusCode {
	case http.StatusPreconditionFailed, http.StatusConflict:
		if now, _ := (version{bucket: b, key: b.key(name)}).stat(ctx); now.ETag != before.ETag {
			return nil
		}
		return put(plain) // The store's tags are weak, and satisfy no condition.
	case http.StatusNotImplemented, http.StatusBadRequest:
		return put(plain)
	}
	return err
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return version{bucket: b, key: b.key(name)}.Delete(ctx)
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReaderAt, int64, error) {
	return version{bucket: b, key: b.key(name)}.Open(ctx)
}

func (b *bucket) List(ctx context.Context, prefix string) (names []string, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for found := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(prefix)}) {
		if found.Err != nil {
			return nil, unreachable(found.Err)
		}
		names = append(names, path.Base(found.Key))
	}
	return names, ctx.Err() // A listing that is cut short just ends.
}

func (b *bucket) ListVersions(ctx context.Context, prefix string) (names []string, _ error) {
	kept, err := b.eachVersion(ctx, prefix, func(found minio.ObjectInfo) { names = append(names, path.Base(found.Key)) })
	if err == nil && !kept {
		return b.List(ctx, prefix)
	}
	return names, err
}

func (b *bucket) Earlier(ctx context.Context, name string) (earlier []pack.Version, _ error) {
	_, err := b.eachVersion(ctx, name, func(found minio.ObjectInfo) {
		if found.Key == b.key(name) && !found.IsLatest && found.VersionID != "" {
			earlier = append(earlier, version{b, found.Key, found.VersionID})
		}
	})
	return earlier, err
}

// eachVersion visits those that hold data, and returns false if the store keeps no versions.
func (b *bucket) eachVersion(ctx context.Context, prefix string, visit func(minio.ObjectInfo)) (kept bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for found := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(prefix), WithVersions: true}) {
		switch {
		case minio.ToErrorResponse(found.Err).StatusCode == http.StatusNotImplemented && !b.versioned.Load(): // It may be a gateway's answer.
			return false, nil
		case found.Err != nil:
			return true, fmt.Errorf("list its versions, which needs s3:ListBucketVersions: %w", unreachable(found.Err))
		case !found.IsDeleteMarker && strings.HasPrefix(found.Key, b.key(prefix)) && path.Dir(found.Key) == path.Dir(b.key(prefix)):
			visit(found)
		}
	}
	return true, ctx.Err()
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
	return v.bucket.client.StatObject(ctx, v.bucket.name, v.key, minio.StatObjectOptions{VersionID: v.id})
}

func (v version) Open(ctx context.Context) (io.ReaderAt, int64, error) {
	info, err := v.stat(ctx)
	if missing(err) {
		return nil, 0, fs.ErrNotExist
	} else if info.VersionID != "" && info.VersionID != "null" {
		v.bucket.versioned.Store(true)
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

// ReadAt compares the tags itself, as a weak one never satisfies If-Match (RFC 9110, 13.1.1).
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
	if strings.TrimPrefix(info.ETag, `W/"`) != strings.TrimPrefix(o.etag, `W/"`) {
		return 0, pack.ErrReplaced
	} else if offset > 0 && info.Size > int64(len(b)) {
		return 0, errors.New("the archive, or a proxy before it, ignores the range of a read")
	}
	n, err := io.ReadFull(body, b)
	return n, unreachable(err)
}

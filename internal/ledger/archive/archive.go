// Package archive keeps packs in an object store, through the S3 API.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path"
	"strings"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"regioncheck/internal/ledger/pack"
)

type bucket struct {
	client       minio.Core
	name, prefix string
}

// New returns the archive at https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, or nil for an empty
// address. It sends nothing yet. Its keys and region come from the usual AWS variables, and from nowhere else.
func New(address string) (pack.Archive, error) {
	if address == "" {
		return nil, nil //nolint:nilnil // an archive is optional
	}
	u, err := url.Parse(address)
	if err != nil || u.Scheme != "https" && u.Scheme != "http" || u.Host == "" || u.User != nil || u.RawQuery != "" {
		return nil, errors.New("an archive is named https://HOST/BUCKET or https://HOST/BUCKET/PREFIX, with no key in it")
	}
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("the archive's address must have a bucket after its host: %w", err)
	}
	id, secret := os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_SECRET_ACCESS_KEY")
	if id == "" || secret == "" {
		return nil, errors.New("set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY to the archive's key")
	}
	client, err := minio.NewCore(u.Host, &minio.Options{
		Creds: credentials.NewStaticV4(id, secret, os.Getenv("AWS_SESSION_TOKEN")), Secure: u.Scheme == "https",
		Region: cmp.Or(os.Getenv("AWS_REGION"), s3utils.GetRegionFromURL(*u), "us-east-1"), MaxRetries: 3,
	})
	if err != nil {
		return nil, err
	}
	return &bucket{client: *client, name: name, prefix: prefix}, nil
}

func (b *bucket) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	_, err := b.client.Client.PutObject(ctx, b.name, path.Join(b.prefix, name), io.NewSectionReader(content, 0, size), size,
		minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true})
	return err
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	return b.client.RemoveObject(ctx, b.name, path.Join(b.prefix, name), minio.RemoveObjectOptions{})
}

func (b *bucket) Open(ctx context.Context, name string) (io.ReaderAt, int64, error) {
	info, err := b.client.StatObject(ctx, b.name, path.Join(b.prefix, name), minio.StatObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return nil, 0, fs.ErrNotExist
	}
	return io.NewSectionReader(object{ctx, b, info}, 0, info.Size), info.Size, unreachable(err)
}

// unreachable hides an error's kind, so that a connection that ends is not taken for an object that does.
func unreachable(err error) error {
	if err == nil {
		return nil
	}
	return errors.New(err.Error())
}

// An object is one version of it. Each read is one request for exactly that range.
type object struct {
	ctx    context.Context
	bucket *bucket
	info   minio.ObjectInfo
}

func (o object) ReadAt(b []byte, offset int64) (int, error) {
	var options minio.GetObjectOptions
	if err := errors.Join(options.SetRange(offset, offset+int64(len(b))-1), options.SetMatchETag(o.info.ETag)); err != nil {
		return 0, err
	}
	body, _, _, err := o.bucket.client.GetObject(o.ctx, o.bucket.name, o.info.Key, options)
	if minio.ToErrorResponse(err).Code == minio.PreconditionFailed {
		return 0, pack.ErrReplaced
	} else if err != nil {
		return 0, unreachable(err)
	}
	defer body.Close()
	n, err := io.ReadFull(body, b)
	return n, unreachable(err)
}

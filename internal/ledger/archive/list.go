package archive

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7"

	"regioncheck/internal/ledger/pack"
)

// A purge ends when a listing has no version with removed data, so a listing that leaves something out would end it early.
// One is therefore believed only if it shows the objects that a HEAD finds.

var (
	errUnlisted  = errors.New("the store's listing of versions leaves out an object that is there")
	errNoCurrent = errors.New("the store's listing and a HEAD disagree on the current version")
)

// listingTries allows for objects that are replaced between a listing and a HEAD.
const listingTries = 3

func (b *bucket) List(ctx context.Context, prefix string) ([]string, error) {
	found, err := b.list(ctx, prefix, false)
	return namesOf(found), unreachable(err)
}

// Tags is for pack.Tags.
func (b *bucket) Tags(ctx context.Context, prefix string) (map[string]string, error) {
	found, err := b.list(ctx, prefix, false)
	tags := make(map[string]string, len(found))
	for _, object := range found {
		tags[path.Base(object.Key)] = fmt.Sprint(object.Size, " ", object.ETag)
	}
	return tags, unreachable(err)
}

func (b *bucket) ListVersions(ctx context.Context, prefix string) ([]string, error) {
	current, err := b.List(ctx, prefix)
	if err != nil {
		return nil, err
	}
	found, err := b.believedVersions(ctx, prefix)
	if err != nil {
		return nil, err
	}
	names := namesOf(found)
	slices.Sort(names)
	for _, name := range current {
		if _, listed := slices.BinarySearch(names, name); listed {
			continue
		}
		if _, err := b.current(name).stat(ctx); err == nil { // Otherwise it has been deleted between the two listings.
			return nil, fmt.Errorf("%w: %s", errUnlisted, name)
		} else if !missing(err) {
			return nil, unreachable(err)
		}
	}
	return names, nil
}

// Earlier also returns what it has found if the listing fails. The HEAD comes after the listing, so that a version which is
// put meanwhile is never taken for an earlier one.
func (b *bucket) Earlier(ctx context.Context, name string) ([]pack.Version, error) {
	for range listingTries {
		found, err := b.believedVersions(ctx, name)
		found = slices.DeleteFunc(found, func(v minio.ObjectInfo) bool { return v.Key != b.key(name) })
		if err != nil {
			return b.asVersions(slices.DeleteFunc(found, func(v minio.ObjectInfo) bool { return v.IsLatest })), err
		}
		head, err := b.current(name).stat(ctx)
		if err != nil && !missing(err) {
			return nil, unreachable(err)
		}
		if earlier, agree := withoutCurrent(found, head, err == nil); agree {
			return b.asVersions(earlier), nil
		}
	}
	return nil, errNoCurrent
}

// withoutCurrent takes the version that a HEAD has found out of an object's listing. It needs the word of both: SeaweedFS
// also lists as the latest a version from before versioning was turned on, and a gateway may answer a HEAD wrongly.
func withoutCurrent(listed []minio.ObjectInfo, head minio.ObjectInfo, exists bool) (earlier []minio.ObjectInfo, agree bool) {
	if !exists {
		deleted := slices.ContainsFunc(listed, func(v minio.ObjectInfo) bool { return v.IsLatest && v.IsDeleteMarker })
		return listed, deleted || len(namesOf(listed)) == 0
	}
	earlier = slices.DeleteFunc(slices.Clone(listed), func(v minio.ObjectInfo) bool {
		latest := !v.IsDeleteMarker && (v.IsLatest || v.VersionID == "")
		return latest && (head.VersionID == "" || v.VersionID == "" || v.VersionID == head.VersionID)
	})
	return earlier, len(earlier) == len(listed)-1
}

func (b *bucket) asVersions(listed []minio.ObjectInfo) (versions []pack.Version) {
	for _, v := range listed {
		if !v.IsDeleteMarker && v.VersionID != "" {
			versions = append(versions, version{b, v.Key, v.VersionID})
		}
	}
	return versions
}

// believedVersions is versions, and takes an empty answer only from a store that lists the probe's object.
func (b *bucket) believedVersions(ctx context.Context, prefix string) ([]minio.ObjectInfo, error) {
	found, err := b.versions(ctx, prefix)
	if err != nil || len(found) > 0 {
		return found, err
	}
	if _, err := b.current(probeName).stat(ctx); missing(err) { // Nothing has been put since 0.5.1.
		return nil, nil
	} else if err != nil {
		return nil, unreachable(err)
	}
	if found, err = b.versions(ctx, probeName); err == nil && len(found) == 0 {
		err = fmt.Errorf("%w: %s", errUnlisted, probeName)
	}
	return nil, err
}

// versions lists versions and delete markers, or the plain objects of a store that keeps none.
func (b *bucket) versions(ctx context.Context, prefix string) ([]minio.ObjectInfo, error) {
	found, err := b.list(ctx, prefix, true)
	status := minio.ToErrorResponse(err).StatusCode
	// The library's error for a plain listing has no type.
	unsupported := status == http.StatusNotImplemented || err != nil && strings.HasPrefix(err.Error(), "unrecognized option:")
	switch {
	case err == nil:
		return found, nil
	case unsupported && len(found) == 0 && !b.versioned.Load(): // If it has named a version, this is a gateway's answer.
		found, err = b.list(ctx, prefix, false)
		return found, unreachable(err)
	case status == http.StatusForbidden:
		return found, fmt.Errorf("list its versions, which needs s3:ListBucketVersions: %w", unreachable(err))
	default:
		return found, fmt.Errorf("list its versions: %w", unreachable(err))
	}
}

// list also returns what came before an error.
func (b *bucket) list(ctx context.Context, prefix string, withVersions bool) (found []minio.ObjectInfo, _ error) {
	ctx, cancel := context.WithTimeout(ctx, listTimeout)
	defer cancel()
	for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.key(prefix), WithVersions: withVersions}) {
		if object.Err != nil {
			return found, object.Err
		}
		if strings.HasPrefix(object.Key, b.key(prefix)) && path.Dir(object.Key) == path.Dir(b.key(prefix)) {
			b.noteVersion(object.VersionID)
			found = append(found, object)
		}
	}
	return found, ctx.Err() // A listing that is cut short just ends.
}

// namesOf leaves out delete markers.
func namesOf(listed []minio.ObjectInfo) (names []string) {
	for _, object := range listed {
		if !object.IsDeleteMarker {
			names = append(names, path.Base(object.Key))
		}
	}
	return names
}

func (b *bucket) noteVersion(id string) {
	if id != "" && id != "null" {
		b.versioned.Store(true)
	}
}

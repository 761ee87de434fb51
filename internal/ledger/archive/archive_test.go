package archive_test

import (
	"bytes"
	"crypto/rand"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/pack"
)

func TestARealServer(t *testing.T) {
	address := os.Getenv("TEST_ARCHIVE")
	if address == "" {
		t.Skip("run it under .ci/archive")
	}
	bucket, err := archive.New(address + "/a prefix/" + rand.Text() + "/")
	require.NoError(t, err)
	_, _, err = bucket.Open(t.Context(), "one")
	require.ErrorIs(t, err, fs.ErrNotExist)
	requireSlicesAreSwappedAndDiscarded(t, bucket)

	content := make([]byte, 9<<20)
	rand.Read(content)
	require.NoError(t, bucket.Put(t.Context(), "one", bytes.NewReader(content), int64(len(content))))
	object, size, err := bucket.Open(t.Context(), "one")
	require.NoError(t, err)
	require.EqualValues(t, len(content), size)
	part := make([]byte, 1<<20)
	_, err = object.ReadAt(part, 3_500_000)
	require.NoError(t, err)
	require.Equal(t, content[3_500_000:][:len(part)], part)
	_, err = object.ReadAt(part, size-5)
	require.ErrorIs(t, err, io.EOF)

	require.NoError(t, bucket.Put(t.Context(), "one", bytes.NewReader(content[1:]), size-1))
	_, err = object.ReadAt(part, 0)
	require.ErrorIs(t, err, pack.ErrReplaced, "a read never mixes two versions")

	for range 2 {
		require.NoError(t, bucket.Delete(t.Context(), "one"))
	}
	_, _, err = bucket.Open(t.Context(), "one")
	require.ErrorIs(t, err, fs.ErrNotExist)

	for _, claim := range []pack.Claim{{Turn: 1, History: 5, Rev: 9}, {Turn: 2, History: 4}, {Turn: 1, History: 5, Rev: 10}} {
		inForce, err := claim.Make(t.Context(), bucket)
		require.NoError(t, err)
		require.Equal(t, claim.Rev != 10, claim == inForce)
	}
	earlier, err := bucket.Earlier(t.Context(), "one")
	require.NoError(t, err)
	require.Empty(t, earlier)

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	bucket, err = archive.New(address)
	require.NoError(t, err)
	_, _, err = bucket.Open(t.Context(), "one")
	require.Error(t, err)
	require.False(t, pack.Lost(err))
}

func TestAConnectionThatEndsIsNotALostPack(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
		if r.Method == http.MethodHead {
			w.Header().Set("Content-Length", "100")
		}
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	bucket, err := archive.New(server.URL + "/packs")
	require.NoError(t, err)
	object, size, err := bucket.Open(t.Context(), "one")
	require.NoError(t, err)
	_, err = pack.Open(object, size, new(pack.Info))
	require.Error(t, err)
	require.False(t, pack.Lost(err), err)
}

// Readers make a buffer of the size that Open gives.
func TestAnObjectWithNoStatedSizeIsNotOpened(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("ETag", `"1"`)
		w.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
	}))
	defer server.Close()
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	bucket, err := archive.New(server.URL + "/packs")
	require.NoError(t, err)
	_, err = pack.ReadObject(t.Context(), bucket, "one")
	require.ErrorContains(t, err, "size")
	require.False(t, pack.Lost(err), err)
}

func TestMistakesAreNamed(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	for address, want := range map[string]string{
		"s3://packs":                        "https://HOST/BUCKET",
		"https://id:secret@127.0.0.1/packs": "with no key in it",
		"https://127.0.0.1":                 "must have a bucket",
		"https://127.0.0.1/packs?sse=yes":   "may end only in",
		"https://127.0.0.1/packs":           "set AWS_ACCESS_KEY_ID",
	} {
		_, err := archive.New(address)
		require.ErrorContains(t, err, want)
	}
}

func requireSlicesAreSwappedAndDiscarded(t *testing.T, bucket pack.Archive) {
	t.Helper()
	const name = "slice-ab-0.slice"
	first, second := bytes.Repeat([]byte{1}, 40), bytes.Repeat([]byte{2}, 40)
	require.NoError(t, pack.PutObject(t.Context(), bucket, name, first))
	for _, wanted := range []bool{true, false} {
		swapped, err := pack.SwapObject(t.Context(), bucket, name, first, second)
		require.NoError(t, err)
		require.Equal(t, wanted, swapped)
	}
	require.NoError(t, pack.DiscardAll(t.Context(), bucket, "slice-ab-"))
	_, _, err := bucket.Open(t.Context(), name)
	require.ErrorIs(t, err, fs.ErrNotExist)
}

func TestAnArchiveMayTakeFifteenMinutesUnlessItsEnvironmentStatesABound(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "id")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	for stated, want := range map[string]time.Duration{"": 15 * time.Minute, "5s": 5 * time.Second, "0": 0, "-1m": 0, "15": 0} {
		t.Setenv("REGIONCHECK_ARCHIVE_LANDS_WITHIN", stated)
		bucket, err := archive.New("http://127.0.0.1:1/packs")
		if want == 0 {
			require.ErrorContains(t, err, "such as 15m")
			continue
		}
		require.NoError(t, err)
		require.Equal(t, want, pack.LandsWithin(bucket))
	}
}

package packtest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"io/fs"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/pack"
)

// Stored is all that some disks and archives hold, by path. A pack is there as it is, and unpacked.
type Stored map[string][]byte

// AddFolder adds every file under a folder.
func (s Stored) AddFolder(tb testing.TB, disk vfs.FS, dir string) Stored {
	tb.Helper()
	names, err := disk.List(dir)
	require.NoError(tb, err)
	for _, name := range names {
		path := disk.PathJoin(dir, name)
		if info, err := disk.Stat(path); err == nil && info.IsDir() {
			s.AddFolder(tb, disk, path)
		} else if content, err := disklog.ReadFile(disk, path); err == nil && !strings.HasPrefix(name, "ballast") {
			s.Add(tb, path, content)
		} else if errors.Is(err, fs.ErrNotExist) { // A compaction may have moved its content to a file that was not listed.
			return s.AddFolder(tb, disk, dir)
		}
	}
	return s
}

// AddArchive adds every object.
func (s Stored) AddArchive(tb testing.TB, a *Archive) Stored {
	tb.Helper()
	add := func(dir, name string, content []byte) {
		if strings.HasSuffix(name, pack.SliceSuffix) {
			s.addSlice(tb, a, dir, name, content)
		} else {
			s.Add(tb, dir+name, content)
		}
	}
	for name, object := range a.Objects.Range {
		add("archive/", name.(string), object.([]byte))
	}
	for key := range a.earlier.Range {
		v, _ := key.(*version)
		add("archive/earlier/", v.name, v.content)
	}
	return s
}

// addSlice reads one version of a slice through its pack's head, which must be there.
func (s Stored) addSlice(tb testing.TB, a *Archive, dir, name string, content []byte) {
	tb.Helper()
	sum, err := hex.DecodeString(strings.Split(name, "-")[1])
	require.NoError(tb, err)
	info, alone := &pack.Info{Sum: [32]byte(sum)}, new(Archive)
	head, _ := a.Objects.Load(info.Name())
	alone.Objects.Store(info.Name(), head)
	alone.Objects.Store(name, content)
	require.NoError(tb, pack.Folder{Archive: alone}.UseArchived(tb.Context(), info, func(r *pack.Reader) error {
		require.True(tb, r.Sliced())
		s.addVerdicts(dir+name, r)
		return nil
	}))
}

// Add adds one file or object.
func (s Stored) Add(tb testing.TB, path string, content []byte) {
	tb.Helper()
	s[path] = append(s[path], content...)
	sum, err := hex.DecodeString(strings.TrimSuffix(path[strings.LastIndex(path, "/")+1:], ".pack"))
	if err != nil || len(sum) != 32 || bytes.HasSuffix(content, []byte("rcpack\x00\x03")) { // A head has no verdicts.
		return
	}
	r, err := pack.Open(bytes.NewReader(content), int64(len(content)), &pack.Info{Sum: [32]byte(sum)})
	require.NoError(tb, err)
	require.NoError(tb, r.Check(tb.Context()))
	s.addVerdicts(path, r)
}

func (s Stored) addVerdicts(path string, r *pack.Reader) {
	for block := range r.Blocks() {
		verdicts, _ := r.Read(block) // Only a block that is not there fails.
		for _, v := range verdicts {
			s[path] = append(append(s[path], v.Subject...), v.Body...)
		}
	}
}

// Holding names the files and objects that have the bytes.
func (s Stored) Holding(b []byte) (paths []string) {
	for path, content := range s {
		if bytes.Contains(content, b) {
			paths = append(paths, path)
		}
	}
	return paths
}

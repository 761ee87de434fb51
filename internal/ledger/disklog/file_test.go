package disklog

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// A scribbler makes files that change what they are given, as a vfs.File may.
type scribbler struct{ vfs.FS }

type scribblingFile struct{ vfs.File }

func (s scribbler) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := s.FS.Create(name, category)
	return scribblingFile{file}, err
}

func (f scribblingFile) Write(b []byte) (int, error) {
	defer clear(b)
	return f.File.Write(b)
}

func TestWriteFileLeavesItsCallersBytesAlone(t *testing.T) {
	content := []byte("a key")
	require.NoError(t, WriteFile(scribbler{vfs.NewMem()}, "/file", content))
	require.Equal(t, "a key", string(content))
}

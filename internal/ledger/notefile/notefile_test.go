package notefile_test

import (
	"bytes"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/notefile"
)

func TestANoteOutlastsAPowerCutAndATornWrite(t *testing.T) {
	disk := vfs.NewCrashableMem()
	open := func() *notefile.File {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		f, err := notefile.Open(disk, "/note")
		require.NoError(t, err)
		return f
	}
	tear := func(note string) {
		content, err := disklog.ReadFile(disk, "/note")
		require.NoError(t, err)
		content[bytes.Index(content, []byte(note))]++
		require.NoError(t, disklog.WriteFile(disk, "/note", content))
	}
	require.Nil(t, open().Note())
	for _, note := range []string{"the first", "second", "third"} {
		f := open()
		require.False(t, f.Damaged)
		require.NoError(t, f.Write([]byte(note)))
		require.Equal(t, note, string(open().Note()))
	}
	require.Error(t, open().Write(make([]byte, 1<<20)))
	tear("third")
	require.Equal(t, "second", string(open().Note()))
	tear("second")
	require.True(t, open().Damaged)
}

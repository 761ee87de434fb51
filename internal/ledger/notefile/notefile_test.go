package notefile_test

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/disklog"
	"regioncheck/internal/ledger/notefile"
)

func TestANoteOutlastsAPowerCutAndATornWrite(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var log bytes.Buffer
	open := func(want string) *notefile.File {
		var found []byte
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		f, err := notefile.Open(disk, "/note", 1, slog.New(slog.NewTextHandler(&log, nil)), func(r *codec.Reader) { found = r.Rest() })
		require.NoError(t, err)
		require.Equal(t, want, string(found))
		return f
	}
	tear := func(note string) {
		content, err := disklog.ReadFile(disk, "/note")
		require.NoError(t, err)
		content[bytes.Index(content, []byte(note))]++
		require.NoError(t, disklog.WriteFile(disk, "/note", content))
	}
	f := open("")
	for _, note := range []string{"the first", "second", "third"} {
		require.NoError(t, f.Write([]byte(note)))
		f = open(note)
	}
	require.Error(t, f.Write(make([]byte, 1<<20)))
	_, err := notefile.Open(disk, "/note", 0, nil, func(r *codec.Reader) { r.Rest() })
	require.ErrorContains(t, err, "newer version")
	tear("third")
	open("second")
	require.Empty(t, log.String())
	tear("second")
	open("")
	require.Contains(t, log.String(), "damaged")
}

func TestANoteWhoseAttachmentIsTornGivesWayToTheOneBefore(t *testing.T) {
	disk := vfs.NewCrashableMem()
	open := func(note, attachment string) *notefile.File {
		var found []byte
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		f, err := notefile.Open(disk, "/note", 1, slog.Default(), func(r *codec.Reader) { found = r.Rest() })
		require.NoError(t, err)
		require.Equal(t, []string{note, attachment}, []string{string(found), string(f.Attachment())})
		return f
	}
	require.NoError(t, open("", "").Grow())
	require.NoError(t, open("", "").WriteWith([]byte("first"), []byte("apples")))
	require.NoError(t, open("first", "apples").WriteWith([]byte("second"), []byte("pears")))
	require.Error(t, open("second", "pears").WriteWith(nil, make([]byte, notefile.MostAttached+1)))

	content, err := disklog.ReadFile(disk, "/note")
	require.NoError(t, err)
	require.NoError(t, disklog.WriteFile(disk, "/note", bytes.Replace(content, []byte("pears"), []byte("pear\x00"), 1)))
	require.NoError(t, open("first", "apples").DropAttachments())
	open("first", "")
	content, err = disklog.ReadFile(disk, "/note")
	require.NoError(t, err)
	require.False(t, bytes.Contains(content, []byte("pear")) || bytes.Contains(content, []byte("apple")))
}

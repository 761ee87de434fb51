package stamp

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// useOwnNotes gives the test a host that nobody has inspected.
func useOwnNotes(t *testing.T) {
	t.Helper()
	usual := hostNotes
	t.Cleanup(func() { hostNotes = usual })
	hostNotes = notes(t.TempDir())
	if err := (Host{Vouched: true}).Doubt(); err != nil {
		t.Skip(err)
	}
}

func look(found string, failure error) error {
	_, err := inspect(func() (string, error) { return found, failure })
	return err
}

func TestAHostIsInDoubtUntilALookFindsItClean(t *testing.T) {
	useOwnNotes(t)
	require.ErrorIs(t, Host{}.Doubt(), errNotInspected)
	g, err := newIngress(Host{})
	require.NoError(t, err)
	defer g.close()
	for index, direct := range g.direct {
		require.Equal(t, index == loopbackIndex, direct)
	}

	for found, failure := range map[string]error{"IPsec": nil, "": errors.ErrUnsupported} {
		require.NoError(t, look("", nil))
		require.NoError(t, Host{}.Doubt())

		require.ErrorIs(t, look(found, failure), failure)
		require.Error(t, Host{Vouched: true}.Doubt(), "a finding overrules the operator")
		require.ErrorIs(t, hostNotes.checkClean(), errNotInspected)
	}
}

func TestOnlyARecentNoteOfThisBootIsBelieved(t *testing.T) {
	useOwnNotes(t)
	now, err := currentMoment()
	require.NoError(t, err)
	for name, looked := range map[string]moment{
		"stale":           {now.Boot, now.Uptime - cleanFor - time.Millisecond},
		"from the future": {now.Boot, now.Uptime + time.Hour},
		"of another boot": {"another", now.Uptime},
	} {
		require.NoError(t, hostNotes.noteClean(looked))
		require.ErrorIs(t, Host{}.Doubt(), errNotInspected, name)
	}
}

func TestAnyUserCanReadTheCleanNote(t *testing.T) {
	useOwnNotes(t)
	defer unix.Umask(unix.Umask(0o077))
	require.NoError(t, look("", nil))
	note, err := hostNotes.cleanPath()
	require.NoError(t, err)
	for path, mode := range map[string]os.FileMode{note: 0o644, filepath.Dir(note): 0o755} {
		info, err := os.Stat(path)
		require.NoError(t, err)
		require.Equal(t, mode, info.Mode().Perm())
	}
}

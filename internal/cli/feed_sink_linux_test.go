package cli

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

// stopping ends a context at its first write.
type stopping struct{ stop func() }

func (s stopping) Write(p []byte) (int, error) {
	s.stop()
	return len(p), nil
}

func TestTheFeedsCommandHasItsWholePageWhateverBecomesOfTheFeed(t *testing.T) {
	folder := t.TempDir()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	cmd.SetOut(stopping{stop})
	lock, err := lockFeed(cmd, filepath.Join(folder, "cursor.lock"))
	require.NoError(t, err)
	defer lock.Close()
	page, stored := strings.Repeat("a line\n", 1<<16), filepath.Join(folder, "stored")
	sink := feedSink{lock: lock, command: []string{"sh", "-c", `test -f /dev/stdin && echo begun && sleep 0.2 && cat >"$0"`, stored}}
	require.NoError(t, sink.passOn(cmd, bytes.NewBufferString(page)))

	got, err := os.ReadFile(stored)
	require.NoError(t, err)
	require.Len(t, got, len(page))
	require.NoFileExists(t, lock.Name()+".page")
}

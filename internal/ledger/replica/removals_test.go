package replica

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
)

// withRoom is a disk that has so many bytes free.
type withRoom struct {
	vfs.FS
	free uint64
}

func (d withRoom) GetDiskUsage(string) (vfs.DiskUsage, error) {
	return vfs.DiskUsage{AvailBytes: d.free}, nil
}

func TestAFullCredentialsDiskIsToldOfBeforeAChangeFails(t *testing.T) {
	r := &Replica{cfg: Config{CredentialsFS: withRoom{free: leastNoteRoom}}}
	require.NoError(t, r.NoteProblem())
	r.cfg.CredentialsFS = withRoom{}
	require.ErrorContains(t, r.NoteProblem(), "is full")
}

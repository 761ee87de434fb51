package ledgerbench

import (
	"context"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/lab/labtest"
)

func TestTheReplicasStartAndAreFilled(t *testing.T) {
	program := labtest.Program(t, "regionlab")
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, program, "ledger", "--dir", filepath.Join(t.TempDir(), "bench"), "fill:1000").CombinedOutput()
	require.NoError(t, err, "%s", out)
	require.Contains(t, string(out), "stored")
}

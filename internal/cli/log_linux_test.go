package cli

import (
	"log/slog"
	"os"
	"os/exec"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestAServiceOutlivesTheReaderOfItsLog(t *testing.T) {
	const asService = "REGIONCHECK_TEST_SERVICE"
	if os.Getenv(asService) != "" {
		log, flush := serviceLog(new(cobra.Command), slog.LevelInfo)
		log.Info("nobody reads this")
		flush()
		return
	}
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer writer.Close()
	require.NoError(t, reader.Close())
	service := exec.Command(os.Args[0], "-test.run", "^"+t.Name()+"$")
	service.Env, service.Stderr = append(os.Environ(), asService+"=1"), writer
	require.NoError(t, service.Run())
}

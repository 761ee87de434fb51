package confine

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestAFrozenChildDiesWithItsParent(t *testing.T) {
	const asParent = "CONFINE_TEST_PARENT"
	if os.Getenv(asParent) != "" {
		child := exec.CommandContext(t.Context(), "sh", "-c", "echo $$; kill -STOP $$")
		child.Stdout = os.Stdout
		require.NoError(t, RunBehind(child))
		return
	}
	output, written, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	parent := exec.CommandContext(t.Context(), Self, "-test.run", t.Name())
	parent.Env, parent.Stdout = append(os.Environ(), asParent+"=1"), written
	require.NoError(t, parent.Start())
	require.NoError(t, written.Close())
	line, err := bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	child, err := strconv.Atoi(strings.TrimSpace(line))
	require.NoError(t, err)

	require.NoError(t, parent.Process.Kill())
	require.Error(t, parent.Wait())
	require.NoError(t, output.SetReadDeadline(time.Now().Add(10*time.Second)))
	if _, err := io.ReadAll(output); err != nil { // The pipe ends once the child has.
		t.Error("the child is still there", unix.Kill(child, unix.SIGKILL))
	}
}

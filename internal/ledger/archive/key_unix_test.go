//go:build unix

package archive

import (
	"bufio"
	"context"
	"io"
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAKeyCommandThatIsGivenUpLeavesNoHelper(t *testing.T) {
	output, input, err := os.Pipe()
	require.NoError(t, err)
	defer output.Close()
	ctx, giveUp := context.WithCancel(t.Context())
	defer giveUp()
	command := shell(ctx, "sleep 60 & echo started; wait")
	command.Stdout = input
	require.NoError(t, command.Start())
	require.NoError(t, input.Close())
	_, err = bufio.NewReader(output).ReadString('\n')
	require.NoError(t, err)
	giveUp()
	require.Error(t, command.Wait())
	require.NoError(t, output.SetReadDeadline(time.Now().Add(30*time.Second)))
	_, err = io.ReadAll(output)
	require.NoError(t, err, "the helper still holds the pipe")
}

func TestAPlainKeyCommandNeedsNoShell(t *testing.T) {
	const missing = "/no/such/sh"
	require.Equal(t, []string{"/bin/helper", "--profile=a"}, commandLine("/bin/helper  --profile=a", missing))
	require.Equal(t, missing, commandLine("helper 'two words'", missing)[0], "it must fail, and not run with other words")
	require.Equal(t, "/bin/sh", commandLine("PROFILE=a helper", "/bin/sh")[0])
}

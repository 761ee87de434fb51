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

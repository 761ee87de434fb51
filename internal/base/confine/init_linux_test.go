package confine

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestProcessOneReapsOrphansAndPassesSignalsOn(t *testing.T) {
	const inside, stopped = "CONFINE_TEST_INSIDE", 7
	if os.Getenv(inside) != "" {
		if code, ran := RunAsInit(); ran {
			os.Exit(code)
		}
		stop := make(chan os.Signal, 1)
		signal.Notify(stop, unix.SIGTERM)
		printed, err := exec.CommandContext(t.Context(), "sh", "-c", "sleep 0.1 & echo $!").Output()
		require.NoError(t, err)
		orphan, err := strconv.Atoi(strings.TrimSpace(string(printed)))
		require.NoError(t, err)
		require.Eventually(t, func() bool { return unix.Kill(orphan, 0) != nil }, 10*time.Second, 10*time.Millisecond) // A zombie takes signals.
		fmt.Println("reaped")
		<-stop
		os.Exit(stopped)
	}
	first := exec.CommandContext(t.Context(), Self, "-test.run", t.Name())
	first.Env = append(os.Environ(), inside+"=1")
	first.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags: unix.CLONE_NEWUSER | unix.CLONE_NEWPID, UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
	}
	output, err := first.StdoutPipe()
	require.NoError(t, err)
	if err := first.Start(); err != nil {
		t.Skip("this machine allows no namespaces:", err)
	}
	line, _ := bufio.NewReader(output).ReadString('\n')
	require.Equal(t, "reaped\n", line)
	require.NoError(t, first.Process.Signal(unix.SIGTERM))
	require.Error(t, first.Wait())
	require.Equal(t, stopped, first.ProcessState.ExitCode())
}

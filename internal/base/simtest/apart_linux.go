package simtest

import (
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// RunApart runs a parallel subtest in real time, with a loopback network of its own, so that its addresses may be fixed.
// Where the system forbids namespaces, the test shares the machine's addresses.
func RunApart(t *testing.T, name string, test func(*testing.T)) {
	t.Helper()
	t.Run(name, func(t *testing.T) {
		t.Parallel()
		switch {
		case os.Getenv(modeVariable) == "apart":
			require.NoError(t, raiseLoopback())
			test(t)
		case mayHaveOwnNetwork():
			inOwnProcess(t, "apart", ownNetwork())
		default:
			test(t)
		}
	})
}

func ownNetwork() *syscall.SysProcAttr {
	return &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
}

// Some systems grant the namespaces and no rights in them, so the trial needs those rights.
var mayHaveOwnNetwork = sync.OnceValue(func() bool {
	trial := exec.Command("unshare", "--net", "true")
	trial.SysProcAttr = ownNetwork()
	return trial.Run() == nil
})

func raiseLoopback() error {
	socket, err := unix.Socket(unix.AF_INET, unix.SOCK_DGRAM, 0)
	if err != nil {
		return err
	}
	defer unix.Close(socket)
	request, err := unix.NewIfreq("lo")
	if err != nil {
		return err
	}
	request.SetUint16(unix.IFF_UP)
	return unix.IoctlIfreq(socket, unix.SIOCSIFFLAGS, request)
}

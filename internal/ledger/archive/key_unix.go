//go:build unix

package archive

import (
	"os/exec"
	"syscall"
)

// cancelWithChildren has a command that is cancelled take along the programs that it has started.
func cancelWithChildren(command *exec.Cmd) {
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
}

package cli

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/internal/base/filelock"
	"regioncheck/internal/base/sleep"
)

// feedLockPatience is how long a run waits for an earlier one, or for that one's sink.
const feedLockPatience = 30 * time.Second

// lockFeed keeps two runs from sharing a cursor, which could deliver a verdict after its erasure.
func lockFeed(cmd *cobra.Command, path string) (*os.File, error) {
	lock, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for giveUp := time.Now().Add(feedLockPatience); ; {
		if err = filelock.Try(lock); err == nil {
			return lock, nil
		}
		if time.Now().After(giveUp) || sleep.For(cmd.Context(), 100*time.Millisecond) != nil {
			return nil, errors.Join(fmt.Errorf("cannot lock %s, so another run or the command that it started may still be going: %w", path, err), lock.Close())
		}
	}
}

// A feedSink takes the feed's lines. With no command it is the standard output.
type feedSink struct {
	command []string
	// The command inherits the lock, and so holds it even if this process is killed.
	lock *os.File
}

// passOn returns once the lines are as safe as it can tell: taken by the command, or synced if the output is a file.
func (s feedSink) passOn(cmd *cobra.Command, lines *bytes.Buffer) error {
	if lines.Len() == 0 {
		return nil
	}
	if len(s.command) > 0 {
		return s.runCommand(cmd, lines)
	}
	before, err := os.Stdout.Stat()
	if err != nil || !before.Mode().IsRegular() {
		_, err := lines.WriteTo(cmd.OutOrStdout())
		return err
	}
	text := lines.Bytes()
	if outputEndsMidLine(before.Size()) {
		text = append([]byte{'\n'}, text...)
	}
	if _, err := cmd.OutOrStdout().Write(text); err != nil {
		// A full disk must leave no torn line. The next run may inherit this offset, and would leave a hole before its first.
		_, seekErr := os.Stdout.Seek(before.Size(), io.SeekStart)
		return errors.Join(err, seekErr, os.Stdout.Truncate(before.Size()))
	}
	return os.Stdout.Sync()
}

// runCommand gives the command a finished file. If this process were killed, the end of a pipe would pass for the page's, in the
// middle of a line. For the same reason a command that has begun is left to finish when this process is told to stop.
func (s feedSink) runCommand(cmd *cobra.Command, lines *bytes.Buffer) error {
	name := s.lock.Name() + ".page"
	defer os.Remove(name) // Windows cannot remove a file that is open.
	if err := os.WriteFile(name, lines.Bytes(), 0o600); err != nil {
		return err
	}
	page, err := os.Open(name)
	if err != nil {
		return err
	}
	defer page.Close()
	child := exec.CommandContext(cmd.Context(), s.command[0], s.command[1:]...)
	child.Stdin, child.Stdout, child.Stderr = page, cmd.OutOrStdout(), cmd.ErrOrStderr()
	child.Cancel, child.WaitDelay = nil, feedLockPatience
	if runtime.GOOS != "windows" { // It has no way to pass a lock on.
		child.ExtraFiles = []*os.File{s.lock}
		if err := os.Remove(name); err != nil { // No crash then leaves verdicts where no erasure reaches them.
			return err
		}
	}
	return child.Run()
}

// outputEndsMidLine reports whether a crash has left a torn line in the output, a file of that size. A shell opens it
// only for writing, so this opens it again, where the system allows that.
func outputEndsMidLine(size int64) bool {
	file, err := os.Open("/dev/stdout")
	if err != nil {
		return false
	}
	defer file.Close()
	var last [1]byte
	_, err = file.ReadAt(last[:], size-1)
	return err == nil && last[0] != '\n'
}

package cluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

// FindProgram returns the regioncheck that was built or installed beside this program.
func FindProgram() (string, error) {
	self, err := os.Executable()
	if err != nil {
		return "", err
	}
	program, err := exec.LookPath(filepath.Join(filepath.Dir(self), "regioncheck"))
	if err != nil {
		return "", errors.Join(errors.New("regioncheck must be in the same folder as regionlab: go build -o bin/ ./cmd/... builds both"), err)
	}
	return program, nil
}

// vouchingFlags let a verifier use packet stamps although the lab has no root to inspect the host with. A program of 0.7.0 has
// no such flag, and needs none. One that cannot be run fails when its nodes are started.
func vouchingFlags(program string) []string {
	const flag = "--vouch-for-host"
	help, _ := runProgram(context.Background(), program, nil, "verifier", "--help")
	if !bytes.Contains(help, []byte(flag)) {
		return nil
	}
	return []string{flag}
}

// runProgram runs one command of regioncheck, and returns what it printed. The user's settings for other clusters are left out.
func runProgram(ctx context.Context, program string, input []byte, args ...string) ([]byte, error) {
	var complaint bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaint
	cmd.Env = slices.DeleteFunc(os.Environ(), func(setting string) bool { return strings.HasPrefix(setting, "REGIONCHECK_") })
	printed, err := cmd.Output()
	if err != nil {
		// It is not wrapped, since regionlab passes an exec.ExitError on as its own status.
		return nil, fmt.Errorf("%s %s: %s: %s", program, args[0], err.Error(), bytes.TrimSpace(complaint.Bytes()))
	}
	return printed, nil
}

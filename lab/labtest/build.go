package labtest

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// Program returns the path of regioncheck or regionlab, built from the source as it is now.
func Program(tb testing.TB, name string) string {
	tb.Helper()
	dir, err := built()
	require.NoError(tb, err)
	return filepath.Join(dir, name)
}

// built builds both programs into bin/test. Every package's tests share that folder, so only the first has to link.
// A build with a planted bug must not share it, and names another in LABTEST_PROGRAMS.
var built = sync.OnceValues(func() (string, error) {
	listed, err := exec.Command("go", "list", "-buildvcs=false", "-deps", "-f",
		`{{if and .Module .Module.Main}}{{.Module.Dir}}{{"\t"}}{{.Dir}}{{end}}`, "regioncheck/cmd/...").Output()
	if err != nil {
		return "", fmt.Errorf("listing the programs' packages: %w", err)
	}
	var root string
	for line := range strings.Lines(string(listed)) {
		// go test reuses a result until something that the test opened changes, and does not see into a child process.
		var source string
		root, source, _ = strings.Cut(strings.TrimSpace(line), "\t")
		if _, err := os.ReadDir(source); err != nil {
			return "", err
		}
	}
	dir := cmp.Or(os.Getenv("LABTEST_PROGRAMS"), filepath.Join(root, "bin", "test"))
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return "", err
	}
	lock, err := os.Open(dir)
	if err != nil {
		return "", err
	}
	defer func() { _ = lock.Close() }()
	if err := unix.Flock(int(lock.Fd()), unix.LOCK_EX); err != nil {
		return "", err
	}
	build := exec.Command("go", "build", "-buildvcs=false", "-o", dir, "regioncheck/cmd/...")
	build.Env = append(os.Environ(), "CGO_ENABLED=0") // as they are shipped, also for tests that the race detector needs C for
	if out, err := build.CombinedOutput(); err != nil {
		return "", fmt.Errorf("building the programs: %w\n%s", err, out)
	}
	return dir, nil
})

package labtest

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/coordinator/roster"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/load"
)

// A machine can stall any process at any time, and the service promises two answers to that: a coordinator says
// retry-later, and a verifier's report does not count. A step is made again only for those, and only a few times.
const (
	mostRefusals = 3
	mostSpoiled  = 10
	// lossExcuses is how long a silent verifier explains a lack of coverage.
	lossExcuses = 2 * time.Second
)

// Settled returns the step's error, but makes the step again if that is a coordinator's answer to a stall.
func (l *Lab) Settled(step func() error) error {
	l.tb.Helper()
	err := step()
	for range mostRefusals {
		if err == nil || !l.answersAStall(err.Error()) {
			break
		}
		l.tb.Logf("a step is made again after a stall: %v", err)
		time.Sleep(time.Second)
		err = step()
	}
	return err
}

// answersAStall takes text, since a command's refusal is nothing else.
func (l *Lab) answersAStall(refusal string) bool {
	return strings.Contains(refusal, roster.ErrGracePeriod.Error()) ||
		strings.Contains(refusal, string(api.CodeNoCoverage)) && l.hasJustLostAVerifier()
}

func (l *Lab) hasJustLostAVerifier() bool {
	logs, _ := filepath.Glob(filepath.Join(l.Dir, "logs", "coordinator-*.log"))
	return slices.ContainsFunc(logs, func(path string) bool {
		log, _ := os.ReadFile(path)
		return slices.ContainsFunc(slices.Collect(bytes.Lines(log)), isRecentLoss)
	})
}

func isRecentLoss(line []byte) bool {
	var logged struct {
		Time    time.Time `json:"time"`
		Message string    `json:"msg"`
	}
	return json.Unmarshal(line, &logged) == nil && logged.Message == "verifier is down" && time.Since(logged.Time) < lossExcuses
}

// Challenge is a Settled ask.
func (l *Lab) Challenge(as *client.Client, ask api.Ask) (issued *api.Challenge, err error) {
	l.tb.Helper()
	err = l.Settled(func() error {
		issued, err = as.Challenge(l.tb.Context(), ask)
		return err
	})
	return issued, err
}

// SettledStatus is the cluster's status.
func (l *Lab) SettledStatus() (status api.Status) {
	l.tb.Helper()
	require.NoError(l.tb, l.Settled(func() (err error) {
		status, err = l.Admin().Status(l.tb.Context())
		return err
	}))
	return status
}

// Drain is a Settled drain of a verifier.
func (l *Lab) Drain(force bool, name string) error {
	l.tb.Helper()
	return l.Settled(func() error {
		_, err := l.Admin().Drain(l.tb.Context(), force, name)
		return err
	})
}

// Unspoiled calls check, which makes one check for sandbox.Tenant. It calls it again if the verdict is INCONCLUSIVE and
// a verifier or the machine stalled. So no other outcome is ever passed over.
//
// It returns how many more verdicts the log has for those stalls, since a prover may also check again by itself.
func (l *Lab) Unspoiled(check func()) (extra int) {
	l.tb.Helper()
	auditor := l.As(l.APIKeys[sandbox.Tenant])
	for try := 1; ; try++ {
		before, err := auditor.Head(l.tb.Context())
		require.NoError(l.tb, err)
		stalled := len(StallsDuring(l.tb, check)) > 0
		page, err := auditor.Audit(l.tb.Context(), api.AuditQuery{After: before.Seq})
		require.NoError(l.tb, err)
		switch saved := page.Verdicts; {
		case len(saved) == 0 || !stalled && !slices.ContainsFunc(saved, load.HasVoidReport):
			return extra
		case saved[len(saved)-1].Outcome != api.Inconclusive || try == mostSpoiled:
			return extra + len(saved) - 1
		default:
			l.tb.Logf("a check is made again, since a stall spoiled verdict %d", saved[len(saved)-1].Seq)
			extra += len(saved)
		}
	}
}

// Ended is what became of a command.
type Ended struct {
	Code           int
	Stdout, Stderr string
}

// String returns all that it printed.
func (e Ended) String() string { return e.Stderr + e.Stdout }

// exitRetryLater is the command's code for a retry-later.
const exitRetryLater = 4

// Run is a Settled command that runs in dir.
func (l *Lab) Run(env []string, dir string, args ...string) (ended Ended) {
	l.tb.Helper()
	_ = l.Settled(func() error {
		var stdout, stderr strings.Builder
		command := l.Command(env, args...)
		command.Dir, command.Stdout, command.Stderr = dir, &stdout, &stderr
		_ = command.Run() // The code says what went wrong.
		if ended = (Ended{command.ProcessState.ExitCode(), stdout.String(), stderr.String()}); ended.Code != exitRetryLater {
			return nil
		}
		return errors.New(ended.Stderr)
	})
	return ended
}

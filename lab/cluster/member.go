package cluster

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"

	"regioncheck/lab/run/scenario"
)

// A member is a node that runs on this machine. Faults may overlap on it, so it counts them, and runs only when none
// forbids it.
type member struct {
	Node
	argv    []string
	env     []string // beside the lab's own
	cpus    []int
	dir     string
	logPath string
	disk    disk

	mu           sync.Mutex
	process      *process // nil while it is meant to be down
	down, paused int
	lowerAtStart bool // it has given way, and the lab has not
	earlierCPU   time.Duration
	filter       filter
	trouble      []error
}

// The folders in a member's dir. Credentials are apart from the data, and outlive a wipe.
func (m *member) credentialsDir() string { return filepath.Join(m.dir, "credentials") }
func (m *member) dataDir() string        { return filepath.Join(m.dir, "data") }
func (m *member) oldDataDir() string     { return filepath.Join(m.dir, "data-before-load") }

func (m *member) start() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.startLocked()
}

func (m *member) startLocked() (err error) {
	if err := os.MkdirAll(m.dataDir(), 0o700); err != nil {
		return err
	}
	var on *disk
	if m.Slowable {
		on = &m.disk
	}
	if m.process, err = startProcess(m.argv, m.env, m.logPath, m.cpus, on); err != nil {
		return fmt.Errorf("starting %s: %w", m.Name, err)
	}
	if m.paused > 0 {
		m.process.freeze()
	}
	if m.lowerAtStart {
		return lower(m.process.cmd.Process.Pid, giveWaySteps)
	}
	return nil
}

// end stops the current process, if there is one, and remembers if it had died or would not stop.
func (m *member) end(gracefully bool) {
	p := m.process
	if p == nil {
		return
	}
	switch death := m.death(); {
	case death != nil:
		m.trouble = append(m.trouble, death)
	case gracefully:
		if err := p.terminate(); err != nil {
			m.trouble = append(m.trouble, m.blame(err))
		}
	default:
		p.kill()
	}
	m.process, m.earlierCPU = nil, m.earlierCPU+p.usage(false).CPU
}

func (m *member) death() error {
	if m.process == nil || m.process.running() {
		return nil
	}
	return m.blame(fmt.Errorf("died unasked (%v)", m.process.cmd.ProcessState))
}

func (m *member) blame(err error) error {
	return fmt.Errorf("%s %w; its log, %s, ends:\n%s", m.Name, err, m.logPath, tail(m.logPath))
}

// tail returns the end of a log, or nothing if it cannot be read.
func tail(path string) []byte {
	log, _ := os.ReadFile(path)
	return log[max(0, len(log)-600):]
}

// failures returns every time that the node ended other than as it was told to.
func (m *member) failures() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return errors.Join(errors.Join(m.trouble...), m.death())
}

func (m *member) stop() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.end(true)
}

func (m *member) usage() Usage {
	m.mu.Lock()
	defer m.mu.Unlock()
	var usage Usage
	if m.process != nil {
		usage = m.process.usage(m.Role != scenario.Verifier)
	}
	usage.CPU += m.earlierCPU
	return usage
}

// injure begins any fault but a cut.
func (m *member) injure(action scenario.Action) {
	m.mu.Lock()
	defer m.mu.Unlock()
	switch action {
	case scenario.SlowDisk:
		m.disk.slow.Add(1)
	case scenario.Pause:
		if m.paused++; m.process != nil {
			m.process.freeze()
		}
	default:
		m.down++
		m.end(false)
	}
}

// heal ends a fault that injure began.
func (m *member) heal(action scenario.Action) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if action == scenario.SlowDisk {
		m.disk.slow.Add(-1)
		return nil
	}
	if action == scenario.Pause {
		if m.paused--; m.paused == 0 && m.process != nil {
			m.process.signal(syscall.SIGCONT)
		}
		return nil
	}
	var err error
	if action != scenario.Kill {
		err = os.RemoveAll(m.dataDir())
	}
	if action == scenario.Rewind && err == nil {
		err = copyPrivate(m.dataDir(), m.oldDataDir())
	}
	if m.down--; m.down == 0 {
		err = errors.Join(err, m.startLocked())
	}
	return err
}

// keepData copies the data folder for a later rewind. The node is frozen meanwhile, so the copy is what a crash
// would have left.
func (m *member) keepData() error {
	if _, err := os.Stat(m.oldDataDir()); err == nil {
		return nil // The lab itself was restarted.
	}
	m.injure(scenario.Pause)
	return errors.Join(copyPrivate(m.oldDataDir(), m.dataDir()), m.heal(scenario.Pause))
}

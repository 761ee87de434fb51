package confine

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"regioncheck/internal/base/sleep"
)

// A cgroup that has spent its CPU quota is frozen until its period ends, usually every 100 ms, whatever its threads'
// priorities. So a child that works in the background is paused before that can happen. See journal/containers.md.
const (
	// together is how much of the quota the parent and child may use. The rest covers a late tick, and the parent's bursts.
	together = 0.6
	// guaranteed is the child's share of the quota, however busy the parent is.
	guaranteed = 0.1
	// longestPause bounds the child's debt. It runs freely while its parent is paused, and must not pass for hung afterwards.
	longestPause = 500 * time.Millisecond

	tick = 4 * time.Millisecond
	// ticksPerLook says how often the child's own children are looked for.
	ticksPerLook = 5
	// A quota can be set or changed while a process runs.
	quotaEvery = 500 * time.Millisecond
)

// An allowance is a token bucket of CPU time, which fills with what the parent leaves.
type allowance struct{ credit float64 }

// allows takes what each used in the last span, and says whether the child may run on.
func (a *allowance) allows(cores float64, span, parent, child time.Duration) bool {
	whole := cores * span.Seconds()
	a.credit += max(together*whole-parent.Seconds(), guaranteed*whole) - child.Seconds()
	a.credit = min(max(a.credit, -guaranteed*cores*longestPause.Seconds()), together*cores*tick.Seconds())
	return a.credit >= 0
}

// pace keeps a child and its children inside their share of the quota, until ctx ends.
func pace(ctx context.Context, child int, quota func() float64) {
	var left allowance
	f := family{child: child, members: map[int]*member{}}
	defer f.release()
	for ctx.Err() == nil {
		cores := quota()
		if cores == 0 {
			f.release()
			_ = sleep.For(ctx, quotaEvery)
			continue
		}
		at, parent := time.Now(), cpuTime(os.Getpid())
		for i := 0; i < int(quotaEvery/tick) && sleep.For(ctx, tick) == nil; i++ {
			if i%ticksPerLook == 0 {
				f.look()
			}
			now, used := time.Now(), cpuTime(os.Getpid())
			f.pause(!left.allows(cores, now.Sub(at), used-parent, f.used()))
			at, parent = now, used
		}
	}
}

// A family is a child and its own children, by process id.
type family struct {
	child   int
	members map[int]*member
}

type member struct {
	process *os.Process
	used    time.Duration
	paused  bool
}

func (f *family) look() {
	ids := []int{f.child}
	lists, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", f.child))
	for _, list := range lists {
		content, _ := os.ReadFile(list)
		for word := range strings.FieldsSeq(string(content)) {
			id, _ := strconv.Atoi(word)
			ids = append(ids, id)
		}
	}
	for _, id := range ids {
		if f.members[id] == nil {
			process, _ := os.FindProcess(id) // It cannot fail on Linux, and its signals never reach a later holder of the id.
			f.members[id] = &member{process: process, used: cpuTime(id)}
		}
	}
}

// used returns the CPU time since the last call, and forgets the members that have ended.
func (f *family) used() (sum time.Duration) {
	for id, m := range f.members {
		if now := cpuTime(id); now == 0 || now < m.used {
			_ = m.process.Release()
			delete(f.members, id)
		} else {
			sum, m.used = sum+now-m.used, now
		}
	}
	return sum
}

func (f *family) pause(paused bool) {
	signal := unix.SIGCONT
	if paused {
		signal = unix.SIGSTOP
	}
	for _, m := range f.members {
		if paused || m.paused { // Somebody else may have continued it.
			_ = m.process.Signal(signal)
			m.paused = paused
		}
	}
}

func (f *family) release() {
	f.pause(false)
	for _, m := range f.members {
		_ = m.process.Release()
	}
	clear(f.members)
}

// cpuTime reads the clock that clock_getcpuclockid(3) names. It returns 0 if the process is gone.
func cpuTime(id int) time.Duration {
	const scheduled = 2
	var used unix.Timespec
	_ = unix.ClockGettime(int32(^id<<3|scheduled), &used)
	return time.Duration(used.Nano())
}

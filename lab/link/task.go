package link

import "iter"

// mostIdleTasks covers the usual swings in the number of a line's open jobs.
const mostIdleTasks = 1024

// task runs one job after another on the line's own thread, and hands that back while its job waits. The line so
// decides when each runs. As goroutines, a batch of jobs would all run before the next parcel could leave.
type task struct {
	line  *line
	job   func(*task)
	next  func() (idle, ok bool)
	stop  func()
	yield func(idle bool) bool

	// A task keeps its memory from job to job.
	frame, result []byte
	order         Order
}

// idleTask returns a task that will run job each time that it is resumed while idle.
func (l *line) idleTask(job func(*task)) *task {
	if n := len(l.idleTasks) - 1; n >= 0 {
		t := l.idleTasks[n]
		l.idleTasks, t.job = l.idleTasks[:n], job
		return t
	}
	t := &task{line: l, job: job}
	t.next, t.stop = iter.Pull(func(yield func(bool) bool) {
		t.yield = yield
		for more := true; more; more = yield(true) {
			t.job(t)
		}
	})
	return t
}

// resume runs the task until its job waits or ends.
func (t *task) resume() {
	l, outer := t.line, t.line.task
	l.task = t
	idle, _ := t.next()
	if l.task = outer; !idle {
		return
	}
	if len(l.idleTasks) < mostIdleTasks {
		l.idleTasks = append(l.idleTasks, t)
	} else {
		t.stop()
	}
}

// wait is called by the task's job, and returns once the task is resumed.
func (t *task) wait() { t.yield(false) }

package web

import (
	"log/slog"
	"runtime/debug"
	"time"

	"golang.org/x/time/rate"
)

var logPanic = rate.Sometimes{Interval: time.Second}

// Contain does for calls what net/http does for requests: if work panics, it logs that and returns retry-later. Otherwise
// a bug that one call meets would end the process, and the caller would take that call to the next coordinator.
func Contain(work func()) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			logPanic.Do(func() { slog.Error("a call met a bug", "panic", cause, "stack", string(debug.Stack())) })
			err = Unavailable("this call met a bug in the coordinator, whose log has the details")
		}
	}()
	work()
	return nil
}

// Guard runs work, whose last step is to answer the call or to hand it on. If work panics, Guard answers.
func (c Call) Guard(work func()) {
	if err := Contain(work); err != nil {
		c.Answer(nil, err)
	}
}

//go:build !linux

package confine

import "os/exec"

// Self is empty: coordinators are supported only on Linux, and start no child elsewhere.
const Self = ""

// Memory does nothing.
func Memory(uint64) error { return nil }

// CPU does nothing.
func CPU(uint64) error { return nil }

// Yield does nothing.
func Yield() error { return nil }

// Tie does nothing.
func Tie(*exec.Cmd) (done func()) { return func() {} }

// RunBehind only runs the child here.
func RunBehind(child *exec.Cmd) error { return child.Run() }

// Room knows of no limits here.
func Room() Limits { return unlimited }

// RunAsInit does nothing.
func RunAsInit() (exitCode int, ran bool) { return 0, false }

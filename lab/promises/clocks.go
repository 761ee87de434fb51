package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A program that is built with clockOverlay maps the file that $PROMISES_CLOCK names, and reads these
// 64-bit words from it whenever it reads a clock. Its own source is unchanged.
const (
	wordStep      = iota // seconds to add to the wall clock
	wordSlowFrom         // CLOCK_MONOTONIC_RAW runs 8% slow from this reading
	wordSlowUntil        // to this one
	wordPassed           // seconds to add to both the wall clock and the monotonic one, though no timer fires sooner
	clockWords
)

const syscallAddition = `package syscall

import (
	"sync/atomic"
	"unsafe"
)

var promisesClock = new([4]int64)

func init() {
	if path, set := Getenv("PROMISES_CLOCK"); set {
		fd, _ := Open(path, O_RDONLY|O_CLOEXEC, 0)
		words, err := Mmap(fd, 0, 32, PROT_READ, MAP_SHARED)
		if err != nil {
			panic(err)
		}
		promisesClock = (*[4]int64)(unsafe.Pointer(&words[0]))
	}
}

func PromisesStep() int64 { return atomic.LoadInt64(&promisesClock[0]) }

func PromisesPassed() int64 { return atomic.LoadInt64(&promisesClock[3]) }

//go:nosplit
func promisesSlow(trap, clock, result uintptr) {
	if from := atomic.LoadInt64(&promisesClock[1]); trap == SYS_CLOCK_GETTIME && clock == 4 && from != 0 {
		t := (*Timespec)(unsafe.Pointer(result))
		ns := t.Sec*1e9 + t.Nsec
		ns -= max(0, min(ns, atomic.LoadInt64(&promisesClock[2]))-from) * 8 / 100
		t.Sec, t.Nsec = ns/1e9, ns%1e9
	}
}
`

const timeAddition = `package time

import "syscall"

func promisesPassedNs() int64 { return syscall.PromisesPassed() * 1e9 }

func promisesNow(sec, mono int64) (int64, int64) {
	passed := syscall.PromisesPassed()
	return sec + syscall.PromisesStep() + passed, mono + passed*1e9
}
`

// clockOverlay writes changed copies of two packages of the standard library to dir, and gives the file for go build -overlay.
func clockOverlay(goroot, dir string) (string, error) {
	files := map[string][]byte{"syscall/promises.go": []byte(syscallAddition), "time/promises.go": []byte(timeAddition)}
	type edit struct{ after, add string }
	for name, edits := range map[string][]edit{
		"syscall/syscall_linux.go": {{"r1, r2, errno = linux.Syscall6(trap, a1, a2, a3, a4, a5, a6)\n", "promisesSlow(trap, a1, a2)\n"}},
		"time/time.go": {
			{"func Now() Time {\n\tsec, nsec, mono := runtimeNow()\n", "sec, mono = promisesNow(sec, mono)\n"},
			{"return subMono(runtimeNano()-startNano", "+promisesPassedNs()"},
			{"return subMono(t.ext, runtimeNano()-startNano", "+promisesPassedNs()"},
		},
	} {
		text, err := os.ReadFile(filepath.Join(goroot, "src", name))
		if err != nil {
			return "", err
		}
		for _, edit := range edits {
			if bytes.Count(text, []byte(edit.after)) != 1 {
				return "", fmt.Errorf("this Go's %s does not have %q once", name, edit.after)
			}
			text = bytes.Replace(text, []byte(edit.after), []byte(edit.after+edit.add), 1)
		}
		files[name] = text
	}
	replace := map[string]string{}
	for name, text := range files {
		// Under another extension, go vet ./... does not take the copies for a package.
		changed := filepath.Join(dir, filepath.Dir(name)+"-"+filepath.Base(name)+".txt")
		replace[filepath.Join(goroot, "src", name)] = changed
		if err := os.WriteFile(changed, text, 0o600); err != nil {
			return "", err
		}
	}
	text, _ := json.Marshal(map[string]any{"Replace": replace})
	overlay := filepath.Join(dir, "overlay.json")
	return overlay, os.WriteFile(overlay, text, 0o600)
}

// commandLine stands for the operator's machine among the clocks.
const commandLine = "operator"

// clockFile makes the file of a machine's clocks, unless it exists.
func (s *site) clockFile(machine string) (*os.File, error) {
	file, err := os.OpenFile(s.path(machine+".clock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	return file, file.Truncate(8 * clockWords)
}

// clockSetting gives the environment variable by which a program finds a machine's clocks.
func (s *site) clockSetting(machine string) (string, error) {
	file, err := s.clockFile(machine)
	if err != nil {
		return "", err
	}
	return "PROMISES_CLOCK=" + file.Name(), file.Close()
}

// setClock stores the word at once, so that no reader sees half of it.
func (s *site) setClock(machine string, word int, value int64) error {
	file, err := s.clockFile(machine)
	if err != nil {
		return err
	}
	defer file.Close()
	words, err := unix.Mmap(int(file.Fd()), 0, 8*clockWords, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	if err != nil {
		return err
	}
	atomic.StoreInt64((*int64)(unsafe.Pointer(&words[8*word])), value)
	return unix.Munmap(words)
}

// stepClocks puts the machines' wall clocks that far from the truth.
func (n *nodes) stepClocks(wrongBy time.Duration, machines ...string) {
	for _, machine := range machines {
		n.fail(n.site.setClock(machine, wordStep, int64(wrongBy/time.Second)))
	}
}

// passTime makes it seem to the machines that so much more time has passed than truly has, as if they had been paused.
func (n *nodes) passTime(inAll time.Duration, machines ...string) {
	for _, machine := range machines {
		n.fail(n.site.setClock(machine, wordPassed, int64(inAll/time.Second)))
	}
}

// slowClock makes the clock with which a verifier times provers run slow, until fix is called.
func (n *nodes) slowClock(name string) (fix func()) {
	raw := func() int64 {
		var t unix.Timespec
		n.fail(unix.ClockGettime(unix.CLOCK_MONOTONIC_RAW, &t))
		return t.Nano()
	}
	from := now()
	n.fail(n.site.setClock(name, wordSlowUntil, 1<<62))
	n.fail(n.site.setClock(name, wordSlowFrom, raw()))
	return func() {
		n.fail(n.site.setClock(name, wordSlowUntil, raw()))
		n.noteFault(fault{name, slow, from, now()})
	}
}

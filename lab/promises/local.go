package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"
)

// runLocally builds the program in source, and plays the scenarios side by side, each in a process and a folder of its own.
func runLocally(ctx context.Context, dir, source string, names []string, load workload) error {
	programs := map[variant]string{}
	for _, name := range names {
		plan, known := scenarios[name]
		if !known {
			return fmt.Errorf("unknown scenario %q", name)
		}
		if programs[plan.variant()] == "" {
			program, err := build(ctx, source, dir, plan.variant())
			if err != nil {
				return err
			}
			programs[plan.variant()] = program
		}
	}
	var all sync.WaitGroup
	var printing sync.Mutex
	var failed []string
	free := semaphore.NewWeighted(int64(runtime.NumCPU()))
	first := time.Now()
	var times strings.Builder
	for _, name := range inStartingOrder(names) {
		cores := int64(min(scenarios[name].coresNeeded(), runtime.NumCPU()))
		if free.Acquire(ctx, cores) != nil {
			break
		}
		all.Go(func() {
			defer free.Release(1)
			begin := time.Now()
			printed, err := playApart(ctx, filepath.Join(dir, name), programs[scenarios[name].variant()], name, load)
			free.Release(cores - 1) // The cluster has stopped, and one core judges its record.
			if err == nil {
				var judged []byte
				judged, err = checkApart(ctx, filepath.Join(dir, name))
				printed = append(printed, judged...)
			}
			if err == nil { // All scenarios' disks together would need about 15 GB.
				err = os.RemoveAll(filepath.Join(dir, name, "disks"))
			}
			printing.Lock()
			defer printing.Unlock()
			fmt.Printf("=== %s, %.0f s: %v\n%s", name, time.Since(begin).Seconds(), cmp.Or[any](err, "passed"), printed)
			fmt.Fprintf(&times, "%-18s %6d %6.0f %8.0f\n", name, cores, begin.Sub(first).Seconds(), time.Since(begin).Seconds())
			if err != nil {
				failed = append(failed, name)
			}
		})
	}
	all.Wait()
	fmt.Printf("\n%-18s %6s %6s %8s\n%s", "Scenario", "Cores", "Start", "Seconds", &times)
	if len(failed) > 0 {
		slices.Sort(failed)
		return fmt.Errorf("%w in %s", errBroken, strings.Join(failed, ", "))
	}
	return ctx.Err()
}

// A variant is how a scenario's program differs from a release.
type variant struct{ setsClocks, carries bool }

func (s scenario) variant() variant { return variant{s.setsClocks, s.carries} }

func build(ctx context.Context, source, dir string, v variant) (string, error) {
	goTool := func(args ...string) (string, error) {
		cmd := exec.CommandContext(ctx, "go", args...)
		cmd.Dir, cmd.Stderr = source, os.Stderr
		printed, err := cmd.Output()
		return string(bytes.TrimSpace(printed)), err
	}
	program, overlay := filepath.Join(dir, "regioncheck"), ""
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	tags := ""
	if v.carries {
		tags = "alwayscarry"
		program += "-carrying"
	}
	if v.setsClocks {
		goroot, err := goTool("env", "GOROOT")
		if err != nil {
			return "", err
		}
		if overlay, err = clockOverlay(goroot, dir); err != nil {
			return "", err
		}
		program += "-with-clocks"
	}
	_, err := goTool("build", "-overlay="+overlay, "-tags="+tags, "-o", program, "./cmd/regioncheck")
	return program, err
}

func playApart(ctx context.Context, dir, program, name string, load workload) ([]byte, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, "play", "--dir", dir, "--regioncheck", program, "--scenario", name, "--no-check",
		"--for", load.length.String(), "--rate", fmt.Sprint(load.rate), "--seed", fmt.Sprint(load.seed), "--previous", load.previous)
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	if scenarios[name].smallDisks { // in namespaces of its own, any user may mount
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags: syscall.CLONE_NEWUSER, Unshareflags: syscall.CLONE_NEWNS,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
	}
	return cmd.CombinedOutput()
}

func checkApart(ctx context.Context, dir string) ([]byte, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, self, "check", "--dir", dir)
	cmd.Env = append(os.Environ(), "GOMAXPROCS=1")
	return cmd.CombinedOutput()
}

// loopback gives the nth of this process's own addresses.
func loopback(n int) string {
	return fmt.Sprintf("127.%d.%d.%d", 144+n, os.Getpid()/250%250, 1+os.Getpid()%250)
}

// play installs a cluster on loopback addresses, and records it under a scenario's faults.
func play(ctx context.Context, s *site, load workload) (err error) {
	plan, known := scenarios[load.scenario]
	if !known {
		return fmt.Errorf("unknown scenario %q", load.scenario)
	}
	load.carries = plan.carries
	if load.program = s.program; plan.upgrades {
		if load.previous == "" {
			return errors.New("this scenario needs --previous")
		}
		if err := s.installPrevious(ctx, load.previous); err != nil {
			return err
		}
	}
	hosts := slices.Repeat([]string{loopback(0)}, 5)
	if err := s.install(ctx, hosts[:plan.replicas], hosts[:3], hosts[:3]); err != nil {
		return err
	}
	if plan.archives {
		if s.bucket, err = serveBucket(ctx, fmt.Sprint(loopback(0), ":", bucketPort)); err != nil {
			return err
		}
	}
	n := newNodes(s, plan)
	all := slices.Concat(replicaNames[:plan.replicas], coordinatorNames, verifierNames)
	defer n.kill(slices.Concat(replicaNames, coordinatorNames, verifierNames, []string{twin})...)
	if plan.cuts {
		err = n.relay(ctx)
	}
	if plan.smallDisks {
		err = errors.Join(err, n.mountDisks(replicaNames[:plan.replicas]))
	}
	if n.revive(all...); err != nil || n.err != nil {
		return errors.Join(err, n.err)
	}
	r, err := newRecorder(ctx, s, load)
	if err != nil {
		return err
	}
	defer func() {
		if r.trace.Unended != "" {
			n.dump()
		}
	}()
	l := &ledger{nodes: n, recorder: r, site: s, names: replicaNames[:plan.replicas]}
	if plan.drill != nil {
		return r.record(ctx, func(ctx context.Context) error { return l.perform(ctx, plan.drill) })
	}
	return r.record(ctx, r.flooded(func(ctx context.Context) error { return l.injure(ctx, plan) }))
}

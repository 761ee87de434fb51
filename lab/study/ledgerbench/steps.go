//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/ledger"
)

const peakRate = 18_000

// restart times a follower's return after a crash.
func (b *bench) restart(ctx context.Context) error {
	_, follower, err := b.roles(ctx)
	b.kill(follower)
	return errors.Join(err, b.timeReturn(ctx, follower))
}

func (b *bench) timeReturn(ctx context.Context, name string) error {
	began := time.Now()
	err := errors.Join(b.spawn(name), b.awaitHealthy(ctx))
	fmt.Printf("  %s was back and caught up in %v; peak memory %.0f MB\n",
		name, time.Since(began).Round(10*time.Millisecond), usageOf(b.replicas[name].Process.Pid).peakBytes/1e6)
	return err
}

func (b *bench) rebuild(ctx context.Context) error {
	_, follower, err := b.roles(ctx)
	b.kill(follower)
	if err := errors.Join(err, os.RemoveAll(filepath.Join(b.dir, follower))); err != nil {
		return err
	}
	return b.measure(ctx, peakRate, func() error { return b.timeReturn(ctx, follower) })
}

// export reads from the start, for 10 s or until it has reached the end.
func (b *bench) export(ctx context.Context) error {
	return b.measure(ctx, peakRate, func() error {
		began, read := time.Now(), 0
		for page := (ledger.Page{More: true}); page.More && time.Since(began) < 10*time.Second; read += len(page.Saved) {
			var err error
			if page, err = b.clients[0].Read(ctx, ledger.Query{Tenant: tenant, After: page.Next}); err != nil {
				return err
			}
		}
		fmt.Printf("  read %d verdicts, %.0f a second\n", read, float64(read)/time.Since(began).Seconds())
		began = time.Now()
		var err error
		var found int
		for page := (ledger.Page{More: true}); page.More && err == nil; found += len(page.Saved) {
			page, err = b.clients[0].Read(ctx, ledger.Query{Tenant: tenant, Subject: "bettor-1", After: page.Next})
		}
		fmt.Printf("  found one subject's %d in %v\n", found, time.Since(began).Round(100*time.Microsecond))
		return err
	})
}

func (b *bench) failover(ctx context.Context) error {
	for _, fault := range []string{"kill", "pause"} {
		leader, _, err := b.roles(ctx)
		if err != nil {
			return err
		}
		fmt.Println(" ", fault, leader)
		process := b.replicas[leader].Process
		err = b.measure(ctx, peakRate/3, func() error {
			err := sleep.For(ctx, time.Second)
			if fault == "kill" {
				b.kill(leader)
				err = errors.Join(err, sleep.For(ctx, 2*time.Second), b.spawn(leader))
			} else {
				err = errors.Join(err, process.Signal(syscall.SIGSTOP), sleep.For(ctx, 2*time.Second), process.Signal(syscall.SIGCONT))
			}
			return errors.Join(err, b.awaitHealthy(ctx))
		})
		if err != nil {
			return err
		}
	}
	return nil
}

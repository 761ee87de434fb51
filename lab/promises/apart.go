package main

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"sync"
	"syscall"
	"time"
)

// recordApart plays the clients of a cluster whose faults are made from outside, until the workload's time is up or SIGUSR2 comes.
func recordApart(ctx context.Context, s *site, load workload, archive string, rushes bool) (err error) {
	rushNow, stopWaiting := signal.NotifyContext(ctx, syscall.SIGUSR1)
	defer stopWaiting()
	ended, stopWaiting := signal.NotifyContext(ctx, syscall.SIGUSR2)
	defer stopWaiting()
	ended, stop := context.WithTimeout(ended, load.length)
	defer stop()
	if err := s.open(); err != nil {
		return err
	}
	if archive != "" {
		if s.bucket, err = serveBucket(ctx, archive); err != nil {
			return err
		}
	}
	r, err := newRecorder(ctx, s, load)
	if err != nil {
		return err
	}
	go r.followAuthority(ctx)
	return r.record(ctx, r.withServersAndErasures(func(ctx context.Context) error {
		if rushes {
			select {
			case <-rushNow.Done():
				r.rush(ctx)
			case <-ended.Done():
				return errors.New("no signal began the rush")
			}
		}
		return r.flooded(func(ctx context.Context) error {
			sleep(ctx, calmWithin+3*time.Second) // in which a rush's end is judged
			err := r.revokeKeyInUse(ctx)
			<-ctx.Done()
			return err
		})(ended)
	}))
}

// revokeKeyInUse makes an API key, and revokes it while clients ask with it.
func (r *recorder) revokeKeyInUse(ctx context.Context) error {
	printed, err := r.site.command(ctx, nil, "api-keys", "create", "--tenant", tenants[0], "--scope", "check")
	if err := errors.Join(err, r.site.upload(ctx, movable, east)); err != nil {
		return err
	}
	key := string(bytes.TrimSpace(printed))
	ctx, stop := context.WithCancel(ctx)
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	clients.Go(func() { r.useCatalog(ctx, key) })
	sleep(ctx, 3*time.Second)
	if _, err := r.site.command(ctx, nil, "api-keys", "revoke", keyID(key)); err != nil {
		return err
	}
	r.note(func(t *trace) { t.Changes = append(t.Changes, change{revokedKey, "", now()}) })
	sleep(ctx, changeWithin+3*time.Second)
	return nil
}

func keyID(key string) string { return fmt.Sprintf("%.6x", sha256.Sum256([]byte(key))) }

// followAuthority takes up the ca.pem that a recovery of the whole cluster writes.
func (r *recorder) followAuthority(ctx context.Context) {
	var trusted []byte
	for sleep(ctx, 200*time.Millisecond) {
		if found, err := os.ReadFile(r.site.path("cluster/ca.pem")); err == nil && !bytes.Equal(found, trusted) && r.service.connect(r.site, 0) == nil {
			trusted = found
		}
	}
}

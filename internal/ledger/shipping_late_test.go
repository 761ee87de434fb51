package ledger_test

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
)

func TestAnErasureBesideAFailingBucketLeavesNoGapInTheBackup(t *testing.T) {
	t.Parallel()
	for name, leaderStops := range map[string]bool{"one leader": false, "another leader": true} {
		simtest.Run(t, name, func(t *testing.T) {
			s := startShipping(t, 3)
			var noPieces, noBases atomic.Bool
			for _, n := range s.Nodes {
				n.Stop()
				n.Archive = filtered{s.archive, func(name string, size int64) (int64, error) {
					if noPieces.Load() && strings.HasSuffix(name, "-log") || noBases.Load() && strings.HasSuffix(name, "-snapshot") {
						return 0, errors.New("no answer")
					}
					return size, nil
				}}
				n.Start()
				s.AwaitReady()
			}
			time.Sleep(mostLost)

			noPieces.Store(true)
			noBases.Store(true) // A base takes many requests in a row.
			s.save(forgotten)
			remove(t, s.Client(), forgotten)
			time.Sleep(15 * time.Second)
			if leaderStops {
				s.Leader().Stop()
			}
			noPieces.Store(false)
			last := s.save("ann")
			time.Sleep(mostLost)
			require.Equal(t, last.Seq, s.backedUp())
		})
	}
}

func TestABackupThatHasStoppedKeepsNoErasedDataOnTheDisks(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startShipping(t, 3)
		time.Sleep(mostLost)
		s.archive.Fault.Store(new(func(context.Context) error { return errors.New("the bucket is down") }))
		s.save(forgotten)
		remove(t, s.Client(), forgotten)
		time.Sleep(3 * mostLost)
		for _, n := range s.Nodes {
			require.Empty(t, filesWithForgotten(t, n))
		}
	})
}

// restartBeforeFirstBase returns a restored ledger that has taken the archive, and has then restarted before it could put a base.
func restartBeforeFirstBase(t *testing.T) shipper {
	t.Helper()
	s := startShipping(t, 1)
	time.Sleep(mostLost)
	tape, _ := s.fetch()
	s.Nodes[0].Archive = filtered{s.archive, func(name string, size int64) (int64, error) {
		if strings.HasSuffix(name, "-snapshot") {
			return 0, errors.New("the base is slow")
		}
		return size, nil
	}}
	s.takeArchive(s.restoreFrom(tape))
	time.Sleep(mostLost)
	s.Nodes[0].ScrubEvery = time.Minute // So a restart waits 30 s before it puts a base.
	s.restartWith(s.archive)
	return s
}

func TestTheStatusSaysThatTheBackupIsLateThoughNoRequestFails(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := restartBeforeFirstBase(t)
		s.save("ann")
		time.Sleep(mostLost + time.Second)
		require.Contains(t, s.member().ArchiveProblem, "behind")
		time.Sleep(3 * mostLost)
		require.Empty(t, s.member().ArchiveProblem)
	})
}

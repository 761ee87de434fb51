package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/pki/identity"
)

var errRefused = errors.New("the bucket refuses this replica")

// An access is one replica's way to a bucket, as its clock and its key make it.
type access struct {
	pack.Archive
	refused, readOnly atomic.Bool
}

func (a *access) List(ctx context.Context, prefix string) ([]string, error) {
	if a.refused.Load() {
		return nil, errRefused
	}
	return a.Archive.List(ctx, prefix)
}

func (a *access) CheckWritable(context.Context) error {
	if a.refused.Load() || a.readOnly.Load() {
		return errRefused
	}
	return nil
}

func (a *access) Put(ctx context.Context, name string, content io.ReaderAt, size int64) error {
	if err := a.CheckWritable(ctx); err != nil {
		return err
	}
	return a.Archive.Put(ctx, name, content, size)
}

// startWithAccesses returns a ledger of three replicas whose first has been chosen to lead.
func startWithAccesses(t *testing.T, active version.Cluster) (shipper, []*access) {
	t.Helper()
	s := shipper{ledgertest.NewAt(t, 3, active), t, &packtest.Archive{Versioned: true}}.start()
	var accesses []*access
	for _, n := range s.Nodes {
		a := &access{Archive: s.archive}
		accesses = append(accesses, a)
		n.Stop()
		n.Archive = a
		n.Start()
		s.AwaitReady()
	}
	require.NoError(t, s.NewClient(identity.Ledger).Prefer(patient(t), s.Nodes[0].Name))
	s.save("ann")
	time.Sleep(mostLost)
	require.Equal(t, s.Nodes[0].Name, s.Leader().Name)
	return s, accesses
}

func electionsIn(cluster *ledgertest.Cluster) (count int) {
	for _, n := range cluster.Nodes {
		count += strings.Count(n.Log(), "became the leader")
	}
	return count
}

var archiveFaults = map[string]func(*access) *atomic.Bool{
	"refused":   func(a *access) *atomic.Bool { return &a.refused },
	"read-only": func(a *access) *atomic.Bool { return &a.readOnly },
}

func TestALeaderThatAloneCannotUseTheArchiveHandsOverUntilItCan(t *testing.T) {
	t.Parallel()
	for name, fault := range archiveFaults {
		simtest.Run(t, name, func(t *testing.T) {
			s, accesses := startWithAccesses(t, version.Newest)
			before := electionsIn(s.Cluster)
			fault(accesses[0]).Store(true)
			last := s.save("bob")
			time.Sleep(2 * mostLost)
			require.Equal(t, last.Seq, s.backedUp())
			time.Sleep(time.Minute)
			require.Equal(t, before+1, electionsIn(s.Cluster), "the operator's choice does not bring the lead back")
			require.Contains(t, s.member().ArchiveProblem, errRefused.Error())

			fault(accesses[0]).Store(false)
			time.Sleep(mostLost)
			require.Equal(t, s.Nodes[0].Name, s.Leader().Name)
		})
	}
}

func TestAFaultOfTheArchiveThatAllHaveMovesNoLead(t *testing.T) {
	t.Parallel()
	for name, fault := range archiveFaults {
		for _, active := range []version.Cluster{version.V4, version.Newest} {
			simtest.Run(t, fmt.Sprint(name, " at ", active), func(t *testing.T) {
				s, accesses := startWithAccesses(t, active)
				before := electionsIn(s.Cluster)
				for _, faulty := range []bool{true, false} {
					for _, a := range accesses {
						fault(a).Store(faulty)
					}
					s.save("bob")
					time.Sleep(45 * time.Second)
				}
				require.Equal(t, before, electionsIn(s.Cluster))
			})
		}
	}
}

func TestALeaderThatCannotReadItsLogHandsOver(t *testing.T) {
	t.Parallel()
	for _, active := range []version.Cluster{version.V4, version.Newest} {
		simtest.Run(t, fmt.Sprint(active), func(t *testing.T) {
			cluster := ledgertest.StartAt(t, 3, active)
			c, damaged := cluster.Client(), cluster.Nodes[0]
			first := save(t, c, proposal(c, "north", "ann"))
			damaged.Stop()
			segments, err := damaged.Disk.List(ledgertest.Dir + "/log")
			require.NoError(t, err)
			damaged.Start() // It now has that verdict only on disk, and writes to another file.
			cluster.AwaitReady()
			require.NoError(t, cluster.NewClient(identity.Ledger).Prefer(patient(t), damaged.Name))
			time.Sleep(mostLost)
			require.Equal(t, damaged.Name, cluster.Leader().Name)

			before := electionsIn(cluster)
			damaged.Fault.Store(new(errorfs.InjectorFunc(func(op errorfs.Op) error {
				if name := path.Base(op.Path); path.Ext(name) == ".log" && slices.Contains(segments, name) && strings.Contains(op.Path, "/log/") {
					return syscall.EIO
				}
				return nil
			})))
			cluster.Await(func() error {
				page, err := c.Read(within(t, time.Second), ledger.Query{Tenant: "north"})
				if err == nil {
					require.Equal(t, first.ID, page.Saved[0].ID)
				}
				return err
			})
			time.Sleep(3 * mostLost)
			require.Equal(t, before+1, electionsIn(cluster))
		})
	}
}

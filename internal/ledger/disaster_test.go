package ledger_test

import (
	"errors"
	"flag"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/simtest"
	"regioncheck/internal/ledger"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/ledgertest"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/pack/packtest"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/redaction"
	"regioncheck/internal/protocol/wire"
)

var disasters = flag.Uint64("disasters", 3, "how many seeds TestRandomDisasters plays")

// A story has what the simulation of consensus lacks: real stores, backups, lists of erasures and an archive.
// Its seed chooses the steps, and not their timing.
type story struct {
	*ledgertest.Cluster
	t          *testing.T
	rand       *rand.Rand
	archive    *packtest.Archive
	tape       vfs.FS
	lastLeader *ledgertest.Node
	// What coordinators have sent, and been told.
	sent     []ledger.Proposal
	returned map[wire.ChallengeID]ledger.Saved
	numbered map[uint64]wire.ChallengeID
	erased   map[wire.ChallengeID][]byte
}

func TestRandomDisasters(t *testing.T) {
	t.Parallel()
	for seed := range *disasters {
		simtest.Run(t, fmt.Sprint("seed ", seed), func(t *testing.T) {
			s := &story{
				t: t, rand: rand.New(rand.NewPCG(seed, 0)), archive: new(packtest.Archive),
				returned: map[wire.ChallengeID]ledger.Saved{}, numbered: map[uint64]wire.ChallengeID{}, erased: map[wire.ChallengeID][]byte{},
			}
			s.Cluster = startPacking(t, 3, s.archive)
			for round := range uint64(2) {
				s.tape = vfs.NewMem()
				s.work()
				s.backUp()
				survivor := s.lose()
				[]func(*ledgertest.Node){s.force, s.restoreSurvivor, s.restore}[(seed+round*s.rand.Uint64N(3))%3](survivor)
				s.checkAnswers()
				s.checkBytes()
			}
		})
	}
}

func (s *story) propose() ledger.Proposal {
	s.sent = append(s.sent, proposal(s.Client(), "north", fmt.Sprint("bettor ", s.rand.IntN(4))))
	return s.sent[len(s.sent)-1]
}

func (s *story) work() {
	for range 4 + s.rand.IntN(12) {
		switch s.rand.IntN(8) {
		case 0:
			outgrow(s.t, s.Cluster)
		case 1, 2:
			subject := fmt.Sprint("bettor ", s.rand.IntN(4))
			remove(s.t, s.Client(), subject)
			for _, p := range s.sent {
				if saved, ok := s.returned[p.ID]; ok && p.Subject == subject {
					s.erased[p.ID] = saved.Body
				}
			}
		default:
			s.hear(save(s.t, s.Client(), s.propose()))
		}
	}
}

// hear holds an answer against all earlier ones.
func (s *story) hear(saved ledger.Saved) {
	if first, ok := s.returned[saved.ID]; ok {
		require.Equal(s.t, []any{first.Seq, first.Chain}, []any{saved.Seq, saved.Chain}, "a second verdict")
	} else {
		require.NotContains(s.t, s.numbered, saved.Seq, "a number is used again")
		s.returned[saved.ID], s.numbered[saved.Seq] = saved, saved.ID
	}
	_, erased := s.erased[saved.ID]
	require.Equal(s.t, erased, redaction.Is(saved.Body), "whether verdict %d is erased", saved.Seq)
}

func (s *story) backUp() {
	_, err := backup.Take(s.t.Context(), s.NewClient(identity.Ledger), s.tape, "/backup", s.archive, quietly)
	require.NoError(s.t, err)
}

// lose stops one replica, which may be a leader with uncommitted entries. The others go on, and then lose their disks.
func (s *story) lose() (survivor *ledgertest.Node) {
	if s.rand.IntN(2) == 0 {
		survivor = s.Followers()[0]
		survivor.Kill()
	} else {
		p, cutOff := s.propose(), s.NewClient(identity.Coordinator)
		_, err := cutOff.Head(patient(s.t), "north")
		require.NoError(s.t, err)
		survivor, _ = strand(s.t, s.Cluster, cutOff, []ledger.Proposal{p})
		p.Body = append([]byte("another "), p.ID[:]...)
		saved, err := s.Client().Save(patient(s.t), p)
		require.NoError(s.t, err)
		s.hear(saved)
	}
	s.work()
	s.lastLeader = s.Leader()
	for _, n := range s.others(survivor) {
		n.Wipe()
	}
	return survivor
}

func (s *story) others(than *ledgertest.Node) []*ledgertest.Node {
	return slices.DeleteFunc(slices.Clone(s.Nodes), func(n *ledgertest.Node) bool { return n == than })
}

// force is answered by the last leader, whose list has every erasure. The third replica returns afterwards.
func (s *story) force(survivor *ledgertest.Node) {
	force(s.t, s.Cluster, survivor, s.lastLeader)
	s.checkAnswers()
	for _, n := range s.Nodes {
		if !n.Running() {
			n.Start()
		}
	}
	s.AwaitReady()
}

func (s *story) restoreSurvivor(survivor *ledgertest.Node) {
	survivor.Start()
	awaitProblem(s.Cluster, survivor, "waiting to hear")
	s.backUp()
	s.restore(survivor)
}

func (s *story) restore(first *ledgertest.Node) {
	first.Wipe()
	to := backup.Target{FS: first.Disk, Dir: ledgertest.Dir, Replica: entry.Replica{Name: first.Name, Addr: first.Addr}, Removals: new(store.Note)}
	for _, n := range s.Nodes {
		list, err := store.ReadNote(n.Credentials, "/"+store.NoteFile)
		if errors.Is(err, fs.ErrNotExist) {
			continue // It was lost in its first moments.
		}
		require.NoError(s.t, err)
		to.Removals.Founding, to.Removals.Removals = list.Founding, append(to.Removals.Removals, list.Removals...)
	}
	_, err := backup.Restore(s.t.Context(), s.tape, "/backup", to, quietly)
	require.NoError(s.t, err)
	first.Start()
	s.AwaitReady()
	for _, n := range s.others(first) {
		n.Credentials = vfs.NewCrashableMem()
		n.Start()
		s.Await(func() error { return s.Client().AddMember(patient(s.t), n.Name, n.Addr) })
		awaitVote(s.t, s.Cluster, n)
	}
	s.AwaitReady()
}

// checkAnswers reads the log, and submits every challenge again.
func (s *story) checkAnswers() {
	for _, saved := range audit(s.t, s.Client()) {
		s.hear(saved)
	}
	for _, p := range s.sent {
		if saved, err := s.Client().Save(patient(s.t), p); err == nil {
			s.hear(saved)
		} else {
			require.ErrorIs(s.t, err, ledger.ErrExpired)
		}
	}
}

// checkBytes takes the archive over, and looks everywhere for what was erased.
func (s *story) checkBytes() {
	status, err := s.Client().Status(patient(s.t))
	require.NoError(s.t, err)
	s.deleteUnnamed()
	old, err := pack.ReadClaim(s.t.Context(), s.archive)
	require.NoError(s.t, err)
	leader := slices.IndexFunc(status.Members, func(m ledger.Member) bool { return m.Name == status.Leader })
	_, err = pack.Claim{Turn: old.Turn + 1, History: status.Members[leader].History}.Make(s.t.Context(), s.archive)
	require.NoError(s.t, err)
	awaitPurge(s.t, s.Cluster)
	stored := storedIn(s.t, s.Cluster, s.archive)
	for _, body := range s.erased {
		require.Empty(s.t, stored.Holding(body), "%q was erased", body)
	}
}

// deleteUnnamed does as docs/erasure.md tells the operator, with the packs that only the lost history had.
func (s *story) deleteUnnamed() {
	snap, err := store.ReadSnapshot(s.Leader().Disk, ledgertest.Dir)
	require.NoError(s.t, err)
	for _, name := range s.archive.Names() {
		if strings.HasSuffix(name, ".pack") && !slices.ContainsFunc(snap.Packs, func(p pack.Info) bool { return p.Name() == name }) {
			require.NoError(s.t, s.archive.Delete(s.t.Context(), name))
		}
	}
}

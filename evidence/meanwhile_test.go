package evidence_test

import (
	"crypto/ed25519"
	"io"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/protocol/chain"
)

// atFirstPage has something happen when the next run asks for its first page, which is after it has fetched its signed head.
func (s *service) atFirstPage(happen func()) {
	once := sync.OnceFunc(happen)
	s.onRead = func(limit int) {
		if limit > 1 {
			once()
		}
	}
}

// restoreAtFirstPage has the log go back to its first verdicts then, and get 30 others.
func (s *service) restoreAtFirstPage(kept int) {
	before := s.log
	s.log, s.leastSeq = slices.Clone(before[:kept]), chain.FirstRestoredSeq
	s.bet(slices.Repeat([]string{"alice"}, 30)...)
	restored := s.log
	s.log = before
	s.atFirstPage(func() { s.log = restored })
}

func TestAnExportAcrossARestoreFailsAndSpoilsNothing(t *testing.T) {
	for _, kept := range []int{2, 5, 8} {
		s, path := newService(t), filepath.Join(t.TempDir(), "export.jsonl")
		s.grow(5)
		whole := s.exportTo(path, evidence.ExportOptions{})
		s.grow(10)
		s.restoreAtFirstPage(kept)
		_, err := evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
		require.ErrorContains(t, err, "restored meanwhile", kept)
		require.Equal(t, whole, read(t, path))
		if kept >= 5 {
			s.requireWhole(path)
		}
	}
}

func TestAnExportWritesNoVerdictThatBreaksItsChain(t *testing.T) {
	s, path := newService(t), filepath.Join(t.TempDir(), "export.jsonl")
	s.grow(5)
	s.log[2].TimeMs++
	_, err := evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
	require.ErrorContains(t, err, "verdict 3 breaks the hash chain")
	s.log[2].TimeMs--
	s.requireWhole(path)
}

func TestAnExtractAcrossARestoreFails(t *testing.T) {
	s := newService(t)
	s.bet(slices.Repeat([]string{"alice"}, 10)...)
	s.restoreAtFirstPage(5)
	_, err := evidence.Extract(t.Context(), s.client(), io.Discard, evidence.ExtractOptions{Selection: ofAlice})
	require.ErrorContains(t, err, "restored meanwhile")

	s.atFirstPage(func() { s.bet("alice") }) // The log may grow.
	_, err = s.verify(s.extract(ofAlice), evidence.VerifyOptions{})
	require.NoError(t, err)
}

func TestAnExtractSaysWhereTheNumbersJump(t *testing.T) {
	s := newService(t)
	s.bet("alice", "bob", "alice", "bob")
	s.leastSeq = chain.FirstRestoredSeq
	s.bet("bob", "alice", "bob", "alice")
	last := s.head().Seq
	s.leastSeq *= 2
	s.bet("bob")
	summary, err := s.verify(s.extract(ofAlice), evidence.VerifyOptions{})
	require.NoError(t, err)
	require.Equal(t, []uint64{3, last}, summary.RestoredAfter)
}

func TestATableAcrossARestoreFails(t *testing.T) {
	s := newService(t)
	s.bet(slices.Repeat([]string{"alice"}, 10)...)
	s.restoreAtFirstPage(5)
	_, err := evidence.WriteCSV(t.Context(), s.client(), io.Discard, evidence.ExtractOptions{})
	require.ErrorContains(t, err, "restored meanwhile")
}

func TestAReadOfAPeriodFailsIfTheLogIsRestoredMeanwhile(t *testing.T) {
	s := newService(t)
	s.bet(slices.Repeat([]string{"alice"}, 10)...)
	s.restoreAtFirstPage(5)
	_, err := evidence.ReadPeriod(t.Context(), s.client(), time.Time{}, time.Time{},
		func(records []api.Record) (int, error) { return len(records), nil }, func(int) error { return nil })
	require.ErrorContains(t, err, "restored meanwhile")
}

func TestAFileHasEveryKeyThatSignedWhileItWasRead(t *testing.T) {
	s, path := newService(t), filepath.Join(t.TempDir(), "export.jsonl")
	_, auditKey, _ := ed25519.GenerateKey(nil)
	keys, err := keyring.NewKeys(auditKey)
	require.NoError(t, err)
	require.NoError(t, s.ring.Set(keys))
	rotateAtFirstPage := func(revoke bool) {
		keys = keys.Clone()
		old := keys.Active(api.KeySigning).ID
		next, err := keys.Stage(api.KeySigning)
		require.NoError(t, err)
		next.Endorsement = ed25519.Sign(auditKey, api.EndorsedMessage(next.Public))
		require.NoError(t, keys.Activate(next))
		if revoke {
			require.NoError(t, keys.Find(old).Revoke())
		}
		s.atFirstPage(func() { _ = s.ring.Set(keys) })
	}
	s.bet("alice", "alice")
	s.redact(0)

	rotateAtFirstPage(false)
	s.requireWhole(path)
	redactor := keys.Active(api.KeySigning).ID
	rotateAtFirstPage(false)
	_, err = s.verify(s.extract(evidence.Selection{Region: "US-CO"}), evidence.VerifyOptions{})
	require.NoError(t, err)

	whole := read(t, path)
	s.bet("alice", "alice")
	rotateAtFirstPage(true)
	_, err = evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
	require.ErrorContains(t, err, "no longer lists")
	require.Equal(t, whole, read(t, path))

	keys = keys.Clone()
	require.NoError(t, keys.Find(redactor).Revoke())
	require.NoError(t, s.ring.Set(keys))
	_, err = evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
	require.ErrorContains(t, err, "export to a new file", "an earlier run's key is revoked")
	require.Equal(t, whole, read(t, path))
}

func TestAnAdditionThatARevokedKeySignedIsMadeAgain(t *testing.T) {
	s, path := newService(t), filepath.Join(t.TempDir(), "export.jsonl")
	_, auditKey, _ := ed25519.GenerateKey(nil)
	keys, err := keyring.NewKeys(auditKey)
	require.NoError(t, err)
	require.NoError(t, s.ring.Set(keys))
	s.grow(1)
	s.requireWhole(path)
	s.grow(7100)
	s.redact(1)
	s.interrupt(path)
	require.Contains(t, string(read(t, path+".part")), `{"key":`)

	keys = keys.Clone()
	old := keys.Active(api.KeySigning).ID
	next, err := keys.Stage(api.KeySigning)
	require.NoError(t, err)
	next.Endorsement = ed25519.Sign(auditKey, api.EndorsedMessage(next.Public))
	require.NoError(t, keys.Activate(next))
	require.NoError(t, keys.Find(old).Revoke())
	require.NoError(t, s.ring.Set(keys))
	s.requireWhole(path)
}

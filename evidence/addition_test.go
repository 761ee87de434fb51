package evidence_test

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/evidence"
)

func read(t *testing.T, path string) []byte {
	t.Helper()
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return content
}

// interrupt stops an export of more than a page after its first.
func (s *service) interrupt(path string) {
	ctx, cancel := context.WithCancel(s.t.Context())
	defer cancel()
	_, err := evidence.Export(ctx, s.client(), path, evidence.ExportOptions{Progress: func(_, _ uint64) { cancel() }})
	require.ErrorIs(s.t, err, context.Canceled)
}

func (s *service) requireWhole(path string) {
	summary, err := s.verify(s.exportTo(path, evidence.ExportOptions{}), evidence.VerifyOptions{})
	require.NoError(s.t, err)
	require.Equal(s.t, s.head().Seq, summary.Last)
	require.NoFileExists(s.t, path+".part")
}

func TestAFailedRunLeavesAWholeExportAsItWas(t *testing.T) {
	s, path := newService(t), filepath.Join(t.TempDir(), "export.jsonl")
	s.grow(3)
	whole := s.exportTo(path, evidence.ExportOptions{})
	s.grow(7100)
	s.interrupt(path)
	require.Equal(t, whole, read(t, path))
	begun := read(t, path+".part")
	s.interrupt(path)
	require.Greater(t, len(read(t, path+".part")), len(begun), "a run goes on from the one before")

	s.log = s.log[:5] // The service has lost what was being added.
	s.grow(2)
	s.requireWhole(path)
}

func TestARunThatIsKilledWhileItJoinsIsFinishedByTheNext(t *testing.T) {
	s, path := newService(t), filepath.Join(t.TempDir(), "export.jsonl")
	s.grow(3)
	old := s.exportTo(path, evidence.ExportOptions{})
	s.grow(2)
	require.NoError(t, os.WriteFile(path+".part", nil, 0o600))
	require.NoError(t, os.Link(path+".part", path+".kept"))
	whole, addition := s.exportTo(path, evidence.ExportOptions{}), read(t, path+".kept")
	joint := bytes.LastIndex(old, []byte(`{"end"`))

	s.log = s.log[:1] // It needs nothing of the service.
	for _, left := range [][]byte{old, whole[:joint], whole[:joint+100], whole} {
		require.NoError(t, os.WriteFile(path, left, 0o600))
		require.NoError(t, os.WriteFile(path+".part", addition, 0o600))
		_, err := evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
		require.ErrorContains(t, err, "the service has no verdict 5")
		require.Equal(t, whole, read(t, path))
	}

	require.NoError(t, os.Remove(path))
	require.NoError(t, os.WriteFile(path+".part", addition, 0o600))
	s.exportTo(path, evidence.ExportOptions{})
	s.requireWhole(path)
}

func TestASecondRunOnOneFileIsRefused(t *testing.T) {
	s, path := newService(t), filepath.Join(t.TempDir(), "export.jsonl")
	s.grow(3)
	var second error
	_, err := evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{Progress: func(_, _ uint64) {
		_, second = evidence.Export(t.Context(), s.client(), path, evidence.ExportOptions{})
	}})
	require.NoError(t, err)
	require.ErrorContains(t, second, "another export may be writing it")
	s.requireWhole(path)
}

package evidence_test

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/coordinator/verdict"
)

func (s *service) keptOf(export []byte) string {
	kept, err := evidence.KeptOf(bytes.NewReader(export))
	require.NoError(s.t, err)
	return kept
}

func TestTwoExportsOfOneHistoryAgreeAndTwoForksDoNot(t *testing.T) {
	s := newService(t)
	empty := s.checkpoint().Note
	s.grow(5)
	monday := s.keptOf(s.export(evidence.ExportOptions{}))
	s.grow(4)
	for _, after := range []uint64{0, 3, 5} {
		options := evidence.VerifyOptions{After: after, Kept: []string{empty, monday, s.checkpoint().Note}}
		_, err := s.verify(s.export(evidence.ExportOptions{After: after}), options)
		require.NoError(t, err)
	}
	s.log = s.log[:4]
	for _, more := range []int{1, 4} {
		s.grow(more)
		for _, after := range []uint64{0, 3, 5} {
			s.requireFlaw(s.export(evidence.ExportOptions{After: after}), evidence.VerifyOptions{After: after, Kept: []string{monday}}, "not of one history")
		}
	}
}

func TestAProofLinksFilesThatDoNotMeet(t *testing.T) {
	s := newService(t)
	s.bet("alice", "bob", "alice")
	early := s.extract(ofAlice)
	s.bet("bob", "bob", "alice", "bob")
	late, part := s.extract(ofAlice), s.export(evidence.ExportOptions{After: 5})
	proof, err := evidence.Link(t.Context(), s.client(), s.keptOf(late), s.keptOf(early))
	require.NoError(t, err)
	for _, pair := range [][2][]byte{{late, early}, {early, late}, {part, early}} {
		options := evidence.VerifyOptions{After: 5, Kept: []string{s.keptOf(pair[1])}}
		s.requireFlaw(pair[0], options, "nothing here links them")
		options.Proofs = []api.Consistency{*proof}
		_, err := s.verify(pair[0], options)
		require.NoError(t, err)
	}

	s.log = s.log[:2]
	_, err = evidence.Link(t.Context(), s.client(), s.keptOf(early), s.checkpoint().Note)
	require.ErrorIs(t, err, evidence.ErrFork)
	s.bet("alice", "bob", "bob", "alice", "bob")
	forked := s.extract(ofAlice)
	_, err = evidence.Link(t.Context(), s.client(), s.keptOf(early), s.keptOf(forked))
	require.ErrorIs(t, err, evidence.ErrFork)
	ofFork, err := s.client().Consistency(t.Context(), 3, 7)
	require.NoError(t, err)
	for _, proof := range []*api.Consistency{proof, ofFork} {
		s.requireFlaw(forked, evidence.VerifyOptions{Kept: []string{s.keptOf(early)}, Proofs: []api.Consistency{*proof}}, "does not link")
	}
}

func TestNoProofExcusesAnExportThatEndsBeforeWhatWasKept(t *testing.T) {
	s := newService(t)
	s.grow(3)
	cut := s.export(evidence.ExportOptions{})
	s.grow(3)
	kept := s.checkpoint().Note
	proof, err := evidence.Link(t.Context(), s.client(), s.keptOf(cut), kept)
	require.NoError(t, err)
	s.requireFlaw(cut, evidence.VerifyOptions{Kept: []string{kept}, Proofs: []api.Consistency{*proof}}, "ends after 3 verdicts")
}

func TestAKeptCheckpointIsOfThisLog(t *testing.T) {
	s := newService(t)
	s.grow(2)
	end, err := s.prover().FrontierAt(2)
	require.NoError(t, err)
	export := s.export(evidence.ExportOptions{})
	ofTenant, err := verdict.Checkpoint("cobalt", s.head(), end, s.ring)
	require.NoError(t, err)
	s.requireFlaw(export, evidence.VerifyOptions{Kept: []string{ofTenant.Note}}, `of the tenant "cobalt"`)
	ofCluster, err := verdict.Checkpoint("northline", s.head(), end, newService(t).ring)
	require.NoError(t, err)
	s.requireFlaw(export, evidence.VerifyOptions{Kept: []string{ofCluster.Note}}, "none of the keys has signed it")
}

func TestAnExportsCheckpointIsOfItsVerdicts(t *testing.T) {
	s := newService(t)
	s.grow(3)
	// The service shows one chain and signs the tree of another, which ends with the same verdict.
	s.treeOf = slices.Clone(s.log)
	s.treeOf[1].Chain[0]++
	s.requireFlaw(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{}, "not those that the checkpoint was signed for")
}

func TestAPartOfAForkCannotBorrowTheTreeOfTheTrueLog(t *testing.T) {
	s := newService(t)
	s.grow(3)
	trueLog, part := slices.Clone(s.log), evidence.ExportOptions{After: 3}
	options := evidence.VerifyOptions{After: 3, Kept: []string{s.checkpoint().Note}}
	trueStart, _, _ := bytes.Cut(s.export(part), []byte("\n"))
	s.log = s.log[:2]
	s.grow(3)

	// Whoever has the file calls it version 1, which needs no checkpoint.
	lines := slices.Collect(bytes.Lines(s.export(part)))
	_, trueTree, _ := bytes.Cut(trueStart, []byte(`"tree"`))
	opening, _, _ := bytes.Cut(bytes.Replace(lines[0], []byte(`"version":3`), []byte(`"version":1`), 1), []byte(`"tree"`))
	lines[0] = slices.Concat(opening, []byte(`"tree"`), trueTree, []byte("\n"))
	s.requireFlaw(bytes.Join(lines, nil), options, "version 1 has no checkpoint")

	// The service signs a tree that begins with the true log, and goes on with the fork.
	s.treeOf = slices.Concat(trueLog, s.log[3:])
	s.requireFlaw(s.export(part), options, "the tree and the chain before the first verdict")
}

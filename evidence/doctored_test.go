package evidence_test

import (
	"bytes"
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/chain"
)

// edited changes the members of an export's first line, or of its last.
func edited(t *testing.T, export []byte, member string, edit func(map[string]any)) []byte {
	t.Helper()
	lines := slices.Collect(bytes.Lines(export))
	i := map[string]int{"export": 0, "end": len(lines) - 1}[member]
	var l map[string]map[string]any
	decoder := json.NewDecoder(bytes.NewReader(lines[i]))
	decoder.UseNumber()
	require.NoError(t, decoder.Decode(&l))
	edit(l[member])
	text, err := json.Marshal(l)
	require.NoError(t, err)
	lines[i] = append(text, '\n')
	return bytes.Join(lines, nil)
}

func TestAMemberThatNothingChecksIsAFlaw(t *testing.T) {
	s := newService(t)
	s.bet("alice")
	early := s.checkpoint()
	one := evidence.ExportOptions{Challenge: s.grow(3).Challenge}
	s.released = true
	unsigned := s.extract(ofAlice)
	s.released = false
	for _, c := range []struct {
		file        []byte
		line, added string
		value       any
	}{
		{s.export(evidence.ExportOptions{}), "export", "checkpoint", early.Note},
		{s.export(evidence.ExportOptions{}), "export", "proof", []string{early.Root.String()}},
		{s.export(one), "export", "checkpoint", early.Note},
		{s.export(one), "export", "chain", early.Head.Chain},
		{s.extract(ofAlice), "end", "checkpoint", early.Note},
		{unsigned, "end", "head", early.Head.Token},
		{unsigned, "end", "manifest", early.Head.Token},
		{s.export(evidence.ExportOptions{}), "export", "version", 4},
	} {
		s.requireFlaw(edited(t, c.file, c.line, func(m map[string]any) { m[c.added] = c.value }), evidence.VerifyOptions{}, "which such a file does not have")
	}
	_, err := evidence.KeptOf(bytes.NewReader(edited(t, s.export(evidence.ExportOptions{}), "export", func(m map[string]any) { m["checkpoint"] = early.Note })))
	require.ErrorContains(t, err, "which such a file does not have")
}

func TestAKeyCannotTakeAnothersID(t *testing.T) {
	s := newService(t)
	s.bet("alice")
	relabelled := bytes.ReplaceAll(s.extract(ofAlice), []byte(s.ring.JWKS().Keys[0].ID), []byte("0123456789ab"))
	s.requireFlaw(relabelled, evidence.VerifyOptions{}, "is not that key's id")
}

// After a restore every number is high enough to pass for a jump.
func TestTheFirstVerdictsCannotBeCutOffAndCalledARestore(t *testing.T) {
	s := newService(t)
	s.leastSeq = chain.FirstRestoredSeq
	s.grow(6)
	after := s.log[1].Seq
	part := evidence.ExportOptions{After: s.log[3].Seq}
	asVersion1 := func(export []byte, after uint64) []byte {
		export = edited(t, export, "export", func(m map[string]any) {
			m["version"], m["after"] = 1, after
			delete(m, "tree")
			delete(m, "proof")
		})
		for _, member := range []string{`,"rule":"3"`, `,"waived":""`} {
			export = bytes.ReplaceAll(export, []byte(member), nil)
		}
		return edited(t, export, "end", func(m map[string]any) { delete(m, "checkpoint") })
	}
	_, err := s.verify(asVersion1(s.export(part), part.After), evidence.VerifyOptions{After: part.After})
	require.NoError(t, err)
	s.requireFlaw(asVersion1(s.export(part), after), evidence.VerifyOptions{After: after}, "nothing signed shows")

	s.expired = 2
	s.requireFlaw(edited(t, s.export(part), "export", func(m map[string]any) {
		m["after"], m["expired"] = after, true
		delete(m, "proof")
	}), evidence.VerifyOptions{}, "has not signed that they expired")
	summary, err := s.verify(s.export(evidence.ExportOptions{}), evidence.VerifyOptions{})
	require.NoError(t, err)
	require.EqualValues(t, 4, summary.Outcomes[api.Confirmed]+summary.Outcomes[api.Inconclusive]+summary.Outcomes[api.Rejected])
}

package evidence_test

import (
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/coordinator/verdict"
	"regioncheck/internal/ledger"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/tree"
)

func (s *service) selects(r *http.Request, saved ledger.Saved) bool {
	if from, err := time.Parse(time.RFC3339, r.FormValue("from")); err == nil && !s.careless && saved.TimeMs < from.UnixMilli() {
		return false
	}
	if to, err := time.Parse(time.RFC3339, r.FormValue("to")); err == nil && !s.careless && saved.TimeMs >= to.UnixMilli() {
		return false
	}
	if r.FormValue("subject") == "" || s.careless {
		return true
	}
	rec, err := record.Decode(saved.Body)
	return assert.NoError(s.t, err) && rec.Challenge.Subject == r.FormValue("subject")
}

// leafList is a log of one section.
type leafList []tree.Leaf

func (l leafList) Section(uint64) (*tree.Section, error) { return nil, tree.ErrUnprovable }

func (l leafList) AppendLeaves(to []tree.Leaf, first, last uint64) ([]tree.Leaf, error) {
	return append(to, slices.DeleteFunc(slices.Clone(l), func(leaf tree.Leaf) bool { return leaf.Seq < first || leaf.Seq > last })...), nil
}

func (s *service) prover() *tree.Prover {
	var leaves leafList
	section, log := tree.NewSection(tree.State{}), s.log
	if s.treeOf != nil {
		log = s.treeOf
	}
	for _, saved := range log {
		leaves = append(leaves, tree.Leaf{Seq: saved.Seq, Chain: saved.Chain})
		section.Add(leaves[len(leaves)-1])
	}
	return tree.NewProver(section, leaves)
}

func (s *service) checkpoint() *api.Checkpoint {
	end, err := s.prover().FrontierAt(s.head().Seq)
	require.NoError(s.t, err)
	c, err := verdict.Checkpoint("northline", s.head(), end, s.ring)
	require.NoError(s.t, err)
	return c
}

func (s *service) routeProofs(route func(string, func(*http.Request) (any, error))) {
	number := func(text string) uint64 {
		n, err := strconv.ParseUint(text, 10, 64)
		assert.NoError(s.t, err)
		return n
	}
	route("/v1/audit/checkpoint", func(*http.Request) (any, error) { return s.checkpoint(), nil })
	route("/v1/audit/frontier", func(r *http.Request) (any, error) { return s.prover().FrontierAt(number(r.FormValue("seq"))) })
	route("/v1/audit/consistency", func(r *http.Request) (_ any, err error) {
		proof := api.Consistency{Old: number(r.FormValue("old")), Size: number(r.FormValue("size"))}
		proof.Hashes, err = s.prover().Consistency(proof.Old, proof.Size)
		return proof, err
	})
	route("/v1/audit/inclusions", func(r *http.Request) (any, error) {
		var proofs []api.Inclusion
		prover, seqs := s.prover(), r.URL.Query()["seq"]
		for _, seq := range seqs[:min(len(seqs), 100)] { // An answer may be short.
			found, err := prover.Inclusion(number(seq), number(r.FormValue("size")))
			if err != nil {
				return nil, err
			}
			proofs = append(proofs, api.Inclusion{Index: found.Index, PreviousChain: hex.EncodeToString(found.Before[:]), Hashes: found.Hashes})
		}
		return proofs, nil
	})
}

package audit

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/ledger"
)

// subjectLog has the subject of each verdict, and pages of three at most.
type subjectLog struct {
	Ledger
	subjects []string
}

func (l subjectLog) Read(_ context.Context, query ledger.Query) (ledger.Page, error) {
	page := ledger.Page{Next: query.After}
	for _, subject := range l.subjects[query.After:] {
		if page.More = len(page.Saved) == 3; page.More {
			break
		}
		if page.Next++; subject == query.Subject {
			page.Saved = append(page.Saved, ledger.Saved{Seq: page.Next})
		}
	}
	return page, nil
}

func TestMergedPagesHaveEachVerdictOnceAndInOrder(t *testing.T) {
	log := subjectLog{subjects: slices.Repeat([]string{"busy", "busy", "other", "busy", "busy", "quiet", "busy"}, 9)}
	var want, got []uint64
	for i, subject := range log.subjects {
		if subject != "other" {
			want = append(want, uint64(i+1))
		}
	}
	s := &service{Config: Config{Ledger: log}}
	for page := (ledger.Page{More: true}); page.More; {
		var err error
		page, err = s.readMerged(t.Context(), ledger.Query{After: page.Next}, []string{"quiet", "none", "busy"})
		require.NoError(t, err)
		for _, saved := range page.Saved {
			got = append(got, saved.Seq)
		}
	}
	assert.Equal(t, want, got)
}

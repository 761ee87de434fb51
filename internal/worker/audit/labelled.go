package audit

import (
	"cmp"
	"context"
	"math"
	"slices"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger"
)

const (
	// Up to mostMerged servers are read through the index of subjects. For more, the whole log is searched.
	mostMerged = 1000
	// One merged page asks for about mergedVerdicts in all, in mergedAtOnce reads at a time.
	mergedVerdicts = 4000
	mergedAtOnce   = 8
)

// Labels says which verdicts are of a watched server that had a label when they were saved. A watch.Service is one.
type Labels interface {
	HasLabel(ctx context.Context, saved ledger.Saved, label string) (bool, error)
	Labelled(ctx context.Context, tenant, label string, fromMs int64) (subjects []string, keeps func(ledger.Saved) (bool, error), err error)
}

// searchLabel is Search among the verdicts of a label, or with none among all.
func (s *service) searchLabel(ctx context.Context, label string, query ledger.Query, filter Filter) (ledger.Page, error) {
	if label == "" {
		return Search(ctx, s.Ledger.Read, query, filter)
	}
	subjects, keeps, err := s.Labels.Labelled(ctx, query.Tenant, label, query.FromMs)
	if err != nil {
		return ledger.Page{}, err
	}
	filter.Only = keeps
	if query.Subject != "" { // How long a search takes must not tell of a subject that lacks the label.
		subjects = slices.DeleteFunc(subjects, func(subject string) bool { return subject != query.Subject })
	}
	if len(subjects) > mostMerged {
		return Search(ctx, s.Ledger.Read, query, filter)
	}
	return Search(ctx, func(ctx context.Context, query ledger.Query) (ledger.Page, error) {
		return s.readMerged(ctx, query, subjects)
	}, query, filter)
}

// readMerged returns a page of several subjects' verdicts. It ends where the first of their own pages does.
func (s *service) readMerged(ctx context.Context, query ledger.Query, subjects []string) (ledger.Page, error) {
	pages := make([]ledger.Page, len(subjects))
	err := parallel.Try(mergedAtOnce, pages, func(i int, page *ledger.Page) (err error) {
		own := query
		own.Subject, own.Limit = subjects[i], mergedVerdicts/len(subjects)
		*page, err = s.Ledger.Read(ctx, own)
		return err
	})
	merged, whole := ledger.Page{Next: query.After}, uint64(math.MaxUint64)
	for _, page := range pages {
		merged.Saved, merged.Next = append(merged.Saved, page.Saved...), max(merged.Next, page.Next)
		if page.More {
			merged.More, whole = true, min(whole, page.Next)
		}
	}
	merged.Next = min(merged.Next, whole)
	merged.Saved = slices.DeleteFunc(merged.Saved, func(saved ledger.Saved) bool { return saved.Seq > whole })
	slices.SortFunc(merged.Saved, func(a, b ledger.Saved) int { return cmp.Compare(a.Seq, b.Seq) })
	return merged, err
}

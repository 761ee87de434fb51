package audit

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
)

// A datedLog has a verdict for each of its times, and looks at only one for each page.
type datedLog struct {
	Ledger
	timesMs []int64
}

func (l datedLog) Read(_ context.Context, q ledger.Query) (ledger.Page, error) {
	page := ledger.Page{Next: q.After + 1, More: int(q.After)+1 < len(l.timesMs)}
	if timeMs := l.timesMs[q.After]; q.ToMs == 0 || timeMs < q.ToMs {
		page.Saved = []ledger.Saved{{Seq: page.Next, TimeMs: timeMs}}
	}
	return page, nil
}

func TestAnEarlierHeadIsDatedNoLaterThanAnyVerdictAfterIt(t *testing.T) {
	s := &service{Config: Config{Ledger: datedLog{timesMs: []int64{10, 9000, 9001, 30, 20, 40}}}}
	for upTo, wantMs := range map[string]int64{"1": 10, "2": 20, "3": 20, "4": 20, "5": 20, "6": 50} {
		r := &web.Request{Request: httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/?up_to="+upTo, nil)}
		head, err := s.earlierHead(r, ledger.Head{Seq: 6, TimeMs: 50})
		require.NoError(t, err)
		require.Equal(t, wantMs, head.TimeMs, upTo)
	}
}

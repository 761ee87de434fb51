// Package auditor reads tenants' audit logs through the API, during a run and after it, for the history checker.
package auditor

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"os"
	"runtime"
	"sort"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/internal/base/sleep"
	"regioncheck/lab/check/history"
)

const (
	watchEvery = 100 * time.Millisecond
	// patience is how long a cluster has to serve a read after the last fault.
	patience = time.Minute
	// MaxRejudged is how many of a tenant's newest verdicts are judged again. More would only take time and disk.
	MaxRejudged = 200_000
	// spansAtOnce is how many pages are planned on the guess that the numbers do not jump.
	spansAtOnce = 256
)

// Auditor reads one tenant's log.
type Auditor struct {
	Tenant string
	Client *client.Client
	// Each, if set, has a client of each coordinator, over which the pages are spread.
	Each []*client.Client
	// Tenants is how many the run has. Beyond a few they share the watching and the judging again, which would otherwise be a load of their own.
	Tenants int
	// Found gets what is wrong with the log.
	Found *history.Violations
}

// Close closes its clients.
func (a Auditor) Close() {
	a.Client.Close()
	for _, c := range a.Each {
		c.Close()
	}
}

// thinning is by how much this auditor does less than one alone.
func (a Auditor) thinning() int {
	const few = 4
	return max(1, a.Tenants/few)
}

// Watch notes where the log ends, up to ten times a second until ctx ends. A read that fails promised nothing.
func (a Auditor) Watch(ctx context.Context, start time.Time) []history.Read {
	var reads []history.Read
	every := watchEvery * time.Duration(a.thinning())
	_ = sleep.For(ctx, rand.N(every)) // Tenants do not read in step.
	for tick := time.Tick(every); ; {
		select {
		case <-ctx.Done():
			return reads
		case <-tick:
		}
		sentMs := history.Ms(time.Since(start))
		head, err := a.Client.Head(ctx)
		if err != nil {
			continue
		}
		if head.Seq == 0 {
			reads = append(reads, history.Read{Tenant: a.Tenant, SentMs: sentMs})
			continue
		}
		page, err := a.Client.Audit(ctx, api.AuditQuery{After: head.Seq - 1, Limit: 1})
		switch {
		case err != nil:
		case len(page.Verdicts) == 0:
			a.Found.Add(history.StaleRead, "%s: at %.3f ms the log ended at number %d, and a later read lacked it", a.Tenant, sentMs, head.Seq)
		default:
			reads = append(reads, history.Read{Tenant: a.Tenant, SentMs: sentMs, Seq: head.Seq, Challenge: page.Verdicts[0].Challenge})
		}
	}
}

// Log is a part of a tenant's log, in the order that the API gave it.
type Log struct {
	Verdicts []history.Verdict
	// Lines has the same verdicts in the API's own form, if that was asked for.
	Lines []jsontext.Value
}

// Keys returns the published keys as they were served.
func (a Auditor) Keys(ctx context.Context) ([]byte, error) { return a.get(ctx, "/v1/keys") }

func (a Auditor) get(ctx context.Context, path string) ([]byte, error) {
	return client.Retry(ctx, patience, func(ctx context.Context) (body []byte, err error) {
		from := a.Client
		if len(a.Each) > 0 {
			from = a.Each[rand.N(len(a.Each))]
		}
		err = from.Do(ctx, http.MethodGet, path, nil, &body)
		return body, err
	})
}

// A Reader goes through a log once, from its start, many pages at a time. It checks every token.
type Reader struct {
	Auditor
	Tokens *history.Tokens
	// KeepLines asks for Log.Lines.
	KeepLines bool

	// after is the last number read. newest has the numbers that Rejudge would try, which all follow skipped.
	after, skipped uint64
	newest         []uint64
}

// ReadTo reads on, at least as far as a number that has been returned to a client.
func (r *Reader) ReadTo(ctx context.Context, returned uint64) (Log, error) {
	ahead := uint64(runtime.GOMAXPROCS(0) / r.thinning() * api.MaxAuditLimit) // so that every core has a page
	log, err := r.read(ctx, returned+ahead, returned)
	if err == nil && r.after < returned {
		r.Found.Add(history.StaleRead, "%s: a read ended at number %d, but %d had been returned", r.Tenant, r.after, returned)
	}
	return log, err
}

// ReadRest reads to the end, and looks past the head in case that is wrong.
func (r *Reader) ReadRest(ctx context.Context) (Log, error) {
	head, err := client.Retry(ctx, patience, r.Client.Head)
	if err != nil {
		return Log{}, err
	}
	return r.read(ctx, head.Seq, math.MaxUint64)
}

// read plans its pages for a log that reaches the number expected, and goes on until it has enough.
func (r *Reader) read(ctx context.Context, expected, enough uint64) (all Log, _ error) {
	for r.after < enough {
		spans := make([]Log, min(spansAtOnce, (expected-min(r.after, expected))/api.MaxAuditLimit+1))
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(runtime.GOMAXPROCS(0) + 2)
		for i := range spans {
			readers.Go(func() error { return r.readSpan(ctx, r.after+uint64(i)*api.MaxAuditLimit, &spans[i]) })
		}
		if err := readers.Wait(); err != nil {
			return all, err
		}
		for _, span := range spans {
			all.Verdicts, all.Lines = append(all.Verdicts, span.Verdicts...), append(all.Lines, span.Lines...)
			if len(span.Verdicts) == 0 || span.Verdicts[len(span.Verdicts)-1].Seq <= r.after {
				return all, nil
			}
			planned := r.after + api.MaxAuditLimit
			r.pass(span.Verdicts)
			if r.after != planned {
				break // The log ends here, or its numbers have jumped.
			}
		}
	}
	return all, nil
}

// pass moves the reader past some verdicts.
func (r *Reader) pass(verdicts []history.Verdict) {
	for i := range verdicts {
		r.after = verdicts[i].Seq
		r.newest = append(r.newest, r.after)
	}
	if extra := len(r.newest) - MaxRejudged/r.thinning(); extra > 0 {
		r.skipped = r.newest[extra-1]
		r.newest = r.newest[extra:]
	}
}

// ChallengeAt returns the challenge of the verdict with a number, or nothing if there is none.
func (a Auditor) ChallengeAt(ctx context.Context, seq uint64) (string, error) {
	page, err := client.Retry(ctx, patience, func(ctx context.Context) (*api.AuditPage, error) {
		return a.Client.Audit(ctx, api.AuditQuery{After: seq - 1, Limit: 1})
	})
	if err != nil || len(page.Verdicts) == 0 || page.Verdicts[0].Seq != seq {
		return "", err
	}
	return page.Verdicts[0].Challenge, nil
}

// readSpan reads the api.MaxAuditLimit verdicts after a cursor. The service may cut a page short.
func (r *Reader) readSpan(ctx context.Context, after uint64, span *Log) error {
	for end, more := after+api.MaxAuditLimit, true; more && after < end; {
		body, err := r.get(ctx, fmt.Sprintf("/v1/audit?after=%d&limit=%d", after, end-after))
		if err != nil {
			return err
		}
		var page struct {
			Verdicts []struct {
				history.Verdict
				Token string `json:"token"`
			} `json:"verdicts"`
			Next uint64 `json:"next"`
			More bool   `json:"more"`
		}
		if err := json.Unmarshal(body, &page); err != nil {
			return err
		}
		for _, v := range page.Verdicts {
			r.Tokens.Verify(v.Token, &v.Verdict, r.Found)
			span.Verdicts = append(span.Verdicts, v.Verdict)
		}
		if r.KeepLines {
			var raw struct {
				Verdicts []jsontext.Value `json:"verdicts"`
			}
			if err := json.Unmarshal(body, &raw); err != nil {
				return err
			}
			span.Lines = append(span.Lines, raw.Verdicts...)
		}
		if page.More && page.Next <= after {
			return fmt.Errorf("the page after number %d does not move the cursor on", after)
		}
		after, more = page.Next, page.More
	}
	return nil
}

// Rejudge exports the newest of the log's verdicts to a file in dir, and verifies it as `regioncheck verify` would.
// It returns how many verdicts passed.
func (r *Reader) Rejudge(ctx context.Context, auditKey, dir string) (int, error) {
	file, err := os.CreateTemp(dir, "export-*.jsonl")
	if err != nil {
		return 0, err
	}
	defer func() { _, _ = file.Close(), os.Remove(file.Name()) }()
	if _, err := evidence.Export(ctx, r.Client, file.Name(), evidence.ExportOptions{After: r.skipped}); err != nil {
		return 0, err
	}
	summary, err := evidence.Verify(ctx, file, evidence.VerifyOptions{AuditKey: auditKey, After: r.skipped, Lab: true})
	if flaw, ok := errors.AsType[*evidence.FlawError](err); ok {
		r.Found.Add(history.JudgedDifferently, "%s: %v", r.Tenant, flaw)
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return sort.Search(len(r.newest), func(i int) bool { return r.newest[i] > summary.Last }), nil
}

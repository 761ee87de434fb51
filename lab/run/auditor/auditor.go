// Package auditor reads tenants' audit logs through the API, during a run and after it, for the history checker.
package auditor

import (
	"context"
	"errors"
	"fmt"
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
	// Found gets what is wrong with the log.
	Found *history.Violations
}

// Watch notes where the log ends, ten times a second until ctx ends. A read that fails promised nothing.
func (a Auditor) Watch(ctx context.Context, start time.Time) []history.Read {
	var reads []history.Read
	for tick := time.Tick(watchEvery); ; {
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

// Log is a tenant's whole log, in the order that the API gave it.
type Log struct {
	Verdicts []history.Verdict
	// Lines has the same verdicts in the API's own form, if that was asked for.
	Lines []jsontext.Value
}

// Keys returns the published keys as they were served.
func (a Auditor) Keys(ctx context.Context) ([]byte, error) { return a.get(ctx, "/v1/keys") }

func (a Auditor) get(ctx context.Context, path string) ([]byte, error) {
	return client.Retry(ctx, patience, func(ctx context.Context) (body []byte, err error) {
		err = a.Client.Do(ctx, http.MethodGet, path, nil, &body)
		return body, err
	})
}

// ReadAll reads the whole log, many pages at once, and checks every token.
func (a Auditor) ReadAll(ctx context.Context, tokens *history.Tokens, keepLines bool) (Log, error) {
	head, err := client.Retry(ctx, patience, a.Client.Head)
	if err != nil {
		return Log{}, err
	}
	var all Log
	for after := uint64(0); ; {
		// The last span reaches past the head, in case the head is wrong.
		spans := make([]Log, min(spansAtOnce, (head.Seq-min(after, head.Seq))/api.MaxAuditLimit+1))
		readers, ctx := errgroup.WithContext(ctx)
		readers.SetLimit(runtime.GOMAXPROCS(0) + 2)
		for i := range spans {
			readers.Go(func() error { return a.readSpan(ctx, after+uint64(i)*api.MaxAuditLimit, tokens, keepLines, &spans[i]) })
		}
		if err := readers.Wait(); err != nil {
			return all, err
		}
		for _, span := range spans {
			all.Verdicts, all.Lines = append(all.Verdicts, span.Verdicts...), append(all.Lines, span.Lines...)
			if len(span.Verdicts) == 0 || span.Verdicts[len(span.Verdicts)-1].Seq <= after {
				return all, nil
			}
			planned := after + api.MaxAuditLimit
			if after = span.Verdicts[len(span.Verdicts)-1].Seq; after != planned {
				break // The log ends here, or its numbers have jumped.
			}
		}
	}
}

// readSpan reads the api.MaxAuditLimit verdicts after a cursor. The service may cut a page short.
func (a Auditor) readSpan(ctx context.Context, after uint64, tokens *history.Tokens, keepLines bool, span *Log) error {
	for end, more := after+api.MaxAuditLimit, true; more && after < end; {
		body, err := a.get(ctx, fmt.Sprintf("/v1/audit?after=%d&limit=%d", after, end-after))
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
			tokens.Verify(v.Token, &v.Verdict, a.Found)
			span.Verdicts = append(span.Verdicts, v.Verdict)
		}
		if keepLines {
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
func (a Auditor) Rejudge(ctx context.Context, verdicts []history.Verdict, auditKey, dir string) (int, error) {
	file, err := os.CreateTemp(dir, "export-*.jsonl")
	if err != nil {
		return 0, err
	}
	defer func() { _, _ = file.Close(), os.Remove(file.Name()) }()
	var after uint64
	if skipped := len(verdicts) - MaxRejudged; skipped > 0 {
		after, verdicts = verdicts[skipped-1].Seq, verdicts[skipped:]
	}
	if _, err := evidence.Export(ctx, a.Client, file.Name(), evidence.ExportOptions{After: after}); err != nil {
		return 0, err
	}
	summary, err := evidence.Verify(ctx, file, evidence.VerifyOptions{AuditKey: auditKey, After: after, Lab: true})
	if flaw, ok := errors.AsType[*evidence.FlawError](err); ok {
		a.Found.Add(history.JudgedDifferently, "%s: %v", a.Tenant, flaw)
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	return sort.Search(len(verdicts), func(i int) bool { return verdicts[i].Seq > summary.Last }), nil
}

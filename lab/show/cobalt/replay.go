package cobalt

import (
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/parallel"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/geo"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/lab/check/history"
	"regioncheck/lab/cluster/sandbox"
	"regioncheck/lab/load"
)

const (
	// samples is how many real checks the servers' verdicts are drawn from.
	samples = 500
	// replayBatch verdicts are saved together, and batchesAtOnce are under way.
	replayBatch, batchesAtOnce = 500, 8
)

var denver = api.Point{Lat: 39.74, Lon: -104.99}

// A replay has servers without agents. Each verdict of theirs has the measurements of a real check, and is saved straight to the ledger.
// The verifiers' signatures then fit no challenge, which a fleet's states do not look at.
type replay struct {
	*sandbox.Sandbox
	tenant  *client.Client
	ledger  *ledger.Client
	records []*record.Record
	// servers is filled up to enrolled, as of the catalog's revision.
	servers  []replayed
	enrolled atomic.Int64
	revision atomic.Uint64
}

// replayed is the part of a server's row in the catalog that its challenges have.
type replayed struct {
	Name  string        `json:"name"`
	Key   sig.PublicKey `json:"key"`
	Stamp string        `json:"stamp"`
}

// sample makes the real checks, and returns how they came out.
func (r *replay) sample(ctx context.Context) (outcomes map[api.Outcome]int, _ error) {
	outcomes = map[api.Outcome]int{}
	for i := 0; len(r.records) < samples; i++ {
		result, err := r.Provers.One(ctx, load.Prover{
			Tenant: tenant, Region: "US-CO", Subject: fmt.Sprint("sample-", i), Kind: history.Honest, Position: geo.Point(denver), Hint: true,
		})
		if err != nil || i > 2*samples {
			return nil, errors.Join(err, errors.New("too few real checks got a verdict"))
		}
		if result.Verdict == nil {
			continue
		}
		page, err := r.ledger.Read(ctx, ledger.Query{Tenant: tenant, After: result.Verdict.Seq - 1, Limit: 1})
		if err != nil {
			return nil, err
		}
		rec, err := record.Decode(page.Saved[0].Body)
		if err != nil {
			return nil, err
		}
		r.records = append(r.records, rec)
		outcomes[rec.Judgement.Outcome]++
	}
	return outcomes, nil
}

// enrol sends lists whose names are in no order. Each server has its customer's label, and its list's.
func (r *replay) enrol(ctx context.Context, interval time.Duration) error {
	numbers := rand.New(rand.NewPCG(1, 1)).Perm(len(r.servers))
	for from := 0; from < len(numbers); from += api.MaxListedServers {
		rows := make([]string, min(api.MaxListedServers, len(numbers)-from))
		parallel.Each(rows, func(i int, row *string) {
			key, _, _ := ed25519.GenerateKey(nil)
			n := numbers[from+i]
			*row = fmt.Sprintf("den-%07d,US-CO,Hall %d,%v,%v,%v,customer-%d;%s,%s\n",
				n, n/hallServers, denver.Lat, denver.Lon, interval, (from+i)/customerServers, listLabel(from), sig.PublicKey(key))
		})
		file := []byte("name,country,site,lat,lon,interval,labels,key\n" + strings.Join(rows, ""))
		if _, err := client.Retry(ctx, 10*time.Minute, func(ctx context.Context) (api.Enrolment, error) { return r.tenant.EnrolCSV(ctx, file) }); err != nil {
			return err
		}
		changes, err := r.ledger.Changes(ctx, r.revision.Load(), 0, "change", "fleet")
		if err != nil {
			return err
		}
		next := from
		for _, entry := range changes.Put {
			if strings.HasPrefix(entry.Key, "server/") {
				err = errors.Join(err, json.Unmarshal(entry.Value[1:], &r.servers[next]))
				next++
			}
		}
		if err != nil {
			return err
		}
		r.revision.Store(changes.Rev)
		r.enrolled.Store(int64(next))
	}
	return nil
}

func listLabel(first int) string { return fmt.Sprint("list-", first/api.MaxListedServers) }

// check gives so many servers a verdict each, evenly over a time. It passes over those that are not enrolled yet.
func (r *replay) check(ctx context.Context, count int, over time.Duration) error {
	began, batches := time.Now(), make([]struct{}, (count+replayBatch-1)/replayBatch)
	return parallel.Try(batchesAtOnce, batches, func(n int, _ *struct{}) error {
		if err := sleep.Until(ctx, began.Add(over*time.Duration(n)/time.Duration(len(batches)))); err != nil {
			return err
		}
		var left []ledger.Proposal
		for i := n * replayBatch; i < min(count, (n+1)*replayBatch); i++ {
			if place := i % len(r.servers); int64(place) < r.enrolled.Load() {
				left = append(left, r.proposal(&r.servers[place]))
			}
		}
		for try := 0; len(left) > 0; try++ {
			sent, failure := left, error(nil)
			left = nil
			for i, result := range r.ledger.SaveAll(ctx, sent) {
				if result.Err != nil {
					left, failure = append(left, sent[i]), result.Err
				}
			}
			if failure != nil && (try == 200 || sleep.For(ctx, 100*time.Millisecond) != nil) {
				return failure
			}
		}
		return nil
	})
}

func (r *replay) proposal(s *replayed) ledger.Proposal {
	rec, now := *r.records[rand.IntN(len(r.records))], r.ledger.Now()
	terms := rec.Challenge.Terms
	terms.Epoch, terms.IssuedMs, terms.Subject, terms.Context = now.Epoch, now.Ms, s.Name, api.ServerContext+s.Stamp
	terms.SubjectKey, terms.KeyForm = s.Key, 0
	rec.Challenge = challenge.New(terms)
	return ledger.Proposal{
		ID: rec.Challenge.ID, Tenant: tenant, Subject: s.Name, Epoch: now.Epoch, ExpiresMs: terms.ExpiresMs(), Body: rec.Encode(), CatalogRev: r.revision.Load(),
	}
}

// unstored returns how many verdicts a coordinator that starts now has to read.
func (r *replay) unstored(ctx context.Context) (int, error) {
	const key = "fleeterasure/" + tenant
	var seal struct {
		Seq uint64 `json:"seq"`
	}
	rows, err := r.ledger.Scan(ctx, ledger.Range{From: key, To: key + "\x00"})
	if err == nil && len(rows.Entries) > 0 {
		err = json.Unmarshal(rows.Entries[0].Value[1:], &seal)
	}
	head, failure := r.ledger.Head(ctx, tenant)
	return int(head.Seq - seal.Seq), errors.Join(err, failure)
}

package coordload

// The backends read and write JSON by hand, since the library would cost the driver as much as the coordinator.

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"encoding/base64"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"regioncheck/api"
	"regioncheck/internal/protocol/calls"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/study/rig"
)

const (
	// burst is the most checks that are begun in one step, to keep a coordinator full.
	burst = 16
	// A refused check stays open for backOff, or a coordinator that is kept full would do little but refuse.
	backOff = 100 * time.Millisecond
)

// A look is one challenge of a check.
type look struct {
	*check
	second, forged bool
	backingOff     bool
	id             []byte
	submission     []byte // JSON, without its braces
	reporters      []*standIn
	sent           time.Duration // its last call
}

type backend struct{ asks, submissions *stream }

// A load is the tenant's backends and their provers.
//
// The goroutine of play makes every call, and owns the crowd. Each stream's own goroutine takes its replies.
type load struct {
	crowd    *crowd
	fleet    *fleet
	backends []*backend
	signing  map[string]ed25519.PublicKey // the verdicts' keys, by id

	tally          atomic.Pointer[tally]
	open, finished atomic.Int64 // checks
	failure        atomic.Pointer[error]

	mu   sync.Mutex
	held wheel[*look]
}

// newLoad opens streams that last until ctx ends.
func newLoad(ctx context.Context, c *rig.Cluster, f *fleet, people *crowd, backends int) (*load, error) {
	l := &load{crowd: people, fleet: f, signing: map[string]ed25519.PublicKey{}}
	l.tally.Store(newTally())
	service, err := c.Client(c.APIKey)
	if err != nil {
		return nil, err
	}
	defer service.Close()
	published, err := service.Keys(ctx)
	if err != nil {
		return nil, err
	}
	for _, key := range published.Keys {
		l.signing[key.ID], _ = key.PublicKey() // A token by a key that cannot be read fails its check.
	}
	for range backends {
		asks, askErr := dial(ctx, c, http.Header{"Authorization": {"Bearer " + c.APIKey}})
		submissions, submitErr := dial(ctx, c, nil)
		if err := errors.Join(askErr, submitErr); err != nil {
			return nil, err
		}
		go func() { l.fail(asks.read(ctx, l.challenged)) }()
		go func() { l.fail(submissions.read(ctx, l.judged)) }()
		l.backends = append(l.backends, &backend{asks, submissions})
	}
	return l, nil
}

func (l *load) fail(err error) { l.failure.CompareAndSwap(nil, &err) }

// play begins checks at random times at that rate, or if it is full keeps so many open. Once over is closed, it
// returns when the last has ended.
func (l *load) play(ctx context.Context, rate float64, mostOpen int, over <-chan struct{}) error {
	nextArrival, giveUp := now(), time.Duration(0)
	for ; ctx.Err() == nil; pause() {
		if err := l.failure.Load(); err != nil {
			return *err
		}
		at := now()
		select {
		case <-over:
			over, rate, giveUp = nil, 0, at+api.ChallengeLife
		default:
		}
		if over == nil && l.open.Load() == 0 {
			return nil
		} else if over == nil && at > giveUp {
			return fmt.Errorf("%d checks got no reply", l.open.Load())
		}
		for begun := 0; rate == full && begun < burst && l.open.Load() < int64(mostOpen); begun++ {
			l.begin()
		}
		for ; rate > 0 && nextArrival <= at; nextArrival += time.Duration(rand.ExpFloat64() / rate * float64(time.Second)) {
			l.begin()
		}
		l.mu.Lock()
		l.held.drain(at, l.resume)
		l.mu.Unlock()
		for _, b := range l.backends {
			b.asks.flush(ctx)
			b.submissions.flush(ctx)
		}
	}
	return ctx.Err()
}

func (l *load) begin() {
	c := l.crowd.draw()
	c.backend = l.backends[rand.N(len(l.backends))]
	c.openLooks.Add(1)
	l.open.Add(1)
	c.backend.asks.call(calls.Ask, &look{check: c, forged: rand.Float64() < forgers}, c.ask, []byte("}"))
}

// field returns the text that follows a label, as far as the end of its string or number.
func field(body []byte, label string) []byte {
	_, rest, _ := bytes.Cut(body, []byte(label))
	return rest[:max(0, bytes.IndexAny(rest, `",}`))]
}

// challenged measures, and holds the reports for as long as that would take.
func (l *load) challenged(k *look, ok bool, body []byte) {
	if !ok {
		l.refuse(k, body)
		return
	}
	l.tally.Load().challenged(now() - k.sent)
	took, err := l.measure(k, body)
	if err != nil {
		l.fail(fmt.Errorf("%w: %s", err, body))
		return
	}
	l.fleet.looks.Add(1)
	l.hold(k, took)
}

func (l *load) hold(k *look, span time.Duration) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.held.add(now()+span, k)
}

// resume goes on with a look that was held.
func (l *load) resume(held **look) {
	if k := *held; k.backingOff {
		l.end(k)
	} else {
		l.submit(k)
	}
}

// measure makes the submission that a prover on the fibre map would have. It calls spares only after a round trip that
// was longer than needed.
func (l *load) measure(k *look, challenge []byte) (took time.Duration, _ error) {
	k.id = bytes.Clone(field(challenge, `"challenge":"`))
	id, err := wire.ParseChallengeID(string(k.id))
	targets := bytes.Split(challenge, []byte(`{"id":"`))[1:]
	if err != nil || len(targets) == 0 {
		return 0, errors.New("the driver cannot read this challenge")
	}
	k.submission = fmt.Appendf(make([]byte, 0, 1600), `"token":"%s","reports":[`, field(challenge, `"token":"`))
	stretch, access := 1+0.05*rand.Float64(), 35*time.Microsecond+rand.N(130*time.Microsecond)
	var longest time.Duration
	needsSpares := false
	for _, spares := range []bool{false, true} {
		for _, target := range targets {
			if bytes.Contains(target, []byte(`"spare":true`)) != spares || spares && !needsSpares {
				continue
			}
			v := l.fleet.byName[string(field(target, ""))]
			rtt := flight(k.at, v.Position, stretch) + access
			needed, _ := strconv.Atoi(string(field(target, `"needed_us":`))) // It may have none.
			needsSpares = needsSpares || needed > 0 && rtt > time.Duration(needed)*time.Microsecond
			longest = max(longest, rtt)
			k.add(v, v.measure(id, k.key, rtt, k.address))
		}
	}
	k.submission[len(k.submission)-1] = ']'
	return wire.UsualProbes*longest + flight(k.at, columbus, stretch), nil
}

// add puts a report in the submission. A forger alters the signature of its first.
func (k *look) add(v *standIn, report []byte) {
	if k.forged && len(k.reporters) == 0 {
		report[len(report)-20] ^= 1
	}
	k.submission = append(base64.StdEncoding.AppendEncode(append(k.submission, '"'), report), `",`...)
	k.reporters = append(k.reporters, v)
}

// submit also asks for a second look where there was no hint, as the client does.
func (l *load) submit(k *look) {
	if !k.hinted && !k.second {
		k.openLooks.Add(1)
		k.backend.asks.call(calls.Ask, &look{check: k.check, second: true}, k.ask, []byte(`,"after":{`), k.submission, []byte("}}"))
	}
	end := "}"
	if k.forged {
		end = `,"with_evidence":true}`
	}
	k.backend.submissions.call(calls.Submit, k, []byte("{"), k.submission, []byte(end))
}

func (l *load) judged(k *look, ok bool, body []byte) {
	if !ok {
		l.refuse(k, body)
		return
	}
	l.tally.Load().judged(now()-k.sent, len(k.reporters))
	if err := l.examine(k, body); err != nil {
		l.fail(fmt.Errorf("%w: %w: %s", rig.ErrWrong, err, body))
	}
	l.end(k)
}

// refuse ends a look that got a problem. That a check needs no second look is no refusal.
func (l *load) refuse(k *look, problem []byte) {
	code := string(field(problem, `"code":"`))
	if k.second && code == "no_second_look" {
		l.end(k)
		return
	}
	l.tally.Load().refused(code)
	k.refused.Store(true)
	k.backingOff = true
	l.hold(k, backOff)
}

func (l *load) end(k *look) {
	if k.openLooks.Add(-1) > 0 {
		return
	}
	if !k.refused.Load() {
		l.tally.Load().finished(k.confirmed.Load())
		l.finished.Add(1)
	}
	l.open.Add(-1)
}

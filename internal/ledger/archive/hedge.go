package archive

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/bits"
	"net/http"
	"path"
	"strings"
	"sync"
	"sync/atomic"
	"time"
)

// A store with one dead gateway among several leaves some requests without an answer, and work that needs many in a row would
// hardly ever end. So a request that stands still is sent again beside the first, and the first answer counts. None is given up
// for being slow, so a slow store still works.
//
// That is as safe as the library's own repeats. A try that lost may yet be carried out, as any that had no answer, and put counts it.

const (
	// leastHedgeDelay is how long a request must stand still, on a store that has lately been quick.
	leastHedgeDelay = 500 * time.Millisecond
	// With an eighth of all requests lost, one in two million loses mostTries.
	mostTries = 7
	// largestHedged bounds a body that is held in memory. It is more than a piece of the backup, or a slice.
	largestHedged = 16 << 20
	// smallBody is a size below which all take about as long.
	smallBody = 64 << 10
)

// A hedger is the transport to a store.
type hedger struct {
	next http.RoundTripper

	mu sync.Mutex
	// lately has the time that the last request of each kind took, or half of the figure before if that is more.
	lately map[requestKind]time.Duration
}

// Requests of one kind take about as long.
type requestKind struct {
	method string
	// sizeBits is the length of the body's size in units of smallBody.
	sizeBits int
	// listed is the first word of the names that a listing asks for.
	listed         string
	list, versions bool
}

func kindOf(request *http.Request) requestKind {
	query := request.URL.Query()
	kind := requestKind{
		method: request.Method, sizeBits: bits.Len64(uint64(request.ContentLength / smallBody)),
		list: query.Has("prefix"), versions: query.Has("versions"),
	}
	if word, _, several := strings.Cut(path.Base(query.Get("prefix")), "-"); several {
		kind.listed = word
	}
	return kind
}

func (h *hedger) delay(kind requestKind) time.Duration {
	h.mu.Lock()
	defer h.mu.Unlock()
	return max(leastHedgeDelay, 2*h.lately[kind])
}

func (h *hedger) note(kind requestKind, took time.Duration) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.lately[kind] = max(took, h.lately[kind]/2)
}

// An answer is how one try has ended.
type answer struct {
	response *http.Response
	err      error
	took     time.Duration
}

// inconclusive reports whether another try that is under way may end better. A conflict may be with that very try.
func (a answer) inconclusive() bool {
	if a.err != nil {
		return true
	}
	status := a.response.StatusCode
	return status == http.StatusConflict || status == http.StatusTooManyRequests || status >= http.StatusInternalServerError
}

func (a answer) discard() {
	if a.err == nil {
		_ = a.response.Body.Close() // Nothing is wanted of it.
	}
}

func (h *hedger) RoundTrip(request *http.Request) (*http.Response, error) {
	if hold, probes := request.Context().Value(holdKey{}).(func() error); probes {
		return h.next.RoundTrip(withBodyHeld(request, hold))
	}
	unknownLength := request.ContentLength <= 0 && request.Body != nil && request.Body != http.NoBody
	if unknownLength || request.ContentLength > largestHedged {
		return h.next.RoundTrip(request)
	}
	r := &race{next: h.next, request: request, answers: make(chan answer), over: make(chan struct{}), began: time.Now()}
	if request.ContentLength > 0 {
		r.body = make([]byte, request.ContentLength)
		_, err := io.ReadFull(request.Body, r.body)
		if err = errors.Join(err, request.Body.Close()); err != nil {
			return nil, err
		}
	}
	kind := kindOf(request)
	best := r.run(h.delay(kind))
	// A large body that ran out of time counts too. Otherwise tries that share a link which has become slow would all fail for ever.
	// A small one does not: the next would then not be sent again in time, and so would run out of time as well.
	if !best.inconclusive() || kind.sizeBits > 0 && errors.Is(request.Context().Err(), context.DeadlineExceeded) {
		h.note(kind, best.took)
	}
	return best.response, best.err
}

// A race is the tries at one request.
type race struct {
	next    http.RoundTripper
	request *http.Request
	body    []byte
	answers chan answer
	// over is closed once an answer has been chosen.
	over  chan struct{}
	began time.Time
	// moved is the time from began to the last try's start, or to the last sending of any part of a body.
	moved atomic.Int64
}

func (r *race) noteMove() { r.moved.Store(int64(time.Since(r.began))) }

// run returns the first answer that settles the request, or else the last. It begins a try whenever nothing has moved for the delay.
func (r *race) run(delay time.Duration) answer {
	defer close(r.over)
	go r.try()
	look := time.NewTimer(delay)
	defer look.Stop()
	for tries, running := 1, 1; ; {
		select {
		case a := <-r.answers:
			running--
			if running == 0 || !a.inconclusive() {
				return a
			}
			a.discard()
		case <-look.C:
			if still := time.Since(r.began) - time.Duration(r.moved.Load()); still < delay {
				look.Reset(delay - still)
			} else if tries < mostTries {
				tries++
				running++
				go r.try()
				look.Reset(delay)
			}
		}
	}
}

// try sends the request once. If the race ends before it has an answer, it hangs up.
func (r *race) try() {
	r.noteMove()
	ctx, hangUp := context.WithCancel(r.request.Context())
	request := r.request.Clone(ctx)
	if len(r.body) > 0 {
		request.GetBody = func() (io.ReadCloser, error) { return io.NopCloser(watchedBody{bytes.NewReader(r.body), r}), nil }
		request.Body, _ = request.GetBody()
	} else {
		request.Body = nil
	}
	ended := make(chan answer, 1)
	go func() { ended <- r.send(request, hangUp) }()
	select {
	case a := <-ended:
		select {
		case r.answers <- a:
		case <-r.over:
			a.discard()
		}
	case <-r.over:
		hangUp()
		(<-ended).discard()
	}
}

// send calls hangUp after an error, and otherwise when the answer's body is closed.
func (r *race) send(request *http.Request, hangUp func()) answer {
	began := time.Now()
	response, err := r.next.RoundTrip(request) //nolint:bodyclose // the race's caller closes it, or discard does
	if err != nil {
		hangUp()
		return answer{err: err, took: time.Since(began)}
	}
	response.Body = answerBody{response.Body, hangUp}
	return answer{response: response, took: time.Since(began)}
}

type watchedBody struct {
	content io.Reader
	race    *race
}

func (b watchedBody) Read(into []byte) (int, error) {
	b.race.noteMove()
	return b.content.Read(into)
}

type answerBody struct {
	io.ReadCloser
	hangUp func()
}

func (b answerBody) Close() error {
	defer b.hangUp()
	return b.ReadCloser.Close()
}

package web

import (
	"context"
	"crypto/subtle"
	"encoding/hex"
	"errors"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"strings"
	"sync"
	"time"

	"regioncheck/internal/base/fair"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/ledger/entry"
)

const (
	// forwardTimeout is as long as the server lets any exchange last.
	forwardTimeout = 2 * time.Minute

	secretHeader = "Regioncheck-Worker-Secret"
	sourceHeader = "Regioncheck-Source"
	markHeader   = "Regioncheck-Mark"
)

// Marks is the part of a ledger.Client that notices a rollback. Marks go with each request and its answer, so that
// neither process accepts a ledger which lacks what the other has seen.
type Marks interface {
	Mark() []byte
	Require(mark []byte)
}

// KeptMarks is the same for the coordinator, which has a disk. A worker's answer may hold verdicts, so it leaves only once its mark is there.
type KeptMarks interface {
	Marks
	RequireAndKeep(ctx context.Context, mark []byte) error
}

// WorkersMarks is the same for the worker. Its answer carries the mark of what it has read itself, which a force or a rollback may have lost.
type WorkersMarks interface {
	Require(mark []byte)
	OwnMark() []byte
}

func sendMark(mark []byte, h http.Header) { h.Set(markHeader, hex.EncodeToString(mark)) }

func takeMark(h http.Header) []byte {
	mark, _ := hex.DecodeString(h.Get(markHeader)) // Require ignores what is not a mark.
	h.Del(markHeader)
	return mark
}

// Forward adds the routes of the worker, which listens at an address and wants a secret. It checks each request's API key,
// and streams the rest. The router's own routes then run without turns, so they must be checks, the operator's or cheap.
// So many requests may be with the worker at once. Each holds a socket in both processes, and a few buffers here.
func (rt *Router) Forward(worker *Router, at net.Addr, secret string, marks KeptMarks, most int64) {
	rt.limits.turns = nil
	open := fair.NewPool(most * requestBytes)
	transport := &http.Transport{
		DialContext: func(ctx context.Context, _, _ string) (net.Conn, error) {
			return sockets.Default.Dial(ctx, netip.Addr{}, at.Network(), at.String())
		},
		MaxConnsPerHost: int(most), MaxIdleConnsPerHost: maxOpen, IdleConnTimeout: time.Minute,
		ExpectContinueTimeout: forwardTimeout, DisableCompression: true,
	}
	forward := func(_ http.ResponseWriter, r *Request) (failure error) {
		ctx, cancel := context.WithTimeout(r.Context(), forwardTimeout)
		defer cancel()
		e := r.exchange
		// An HTTP/1 server reads the rest of a body before it answers, unless it is to hang up.
		hangUp := func() {
			if r.ProtoMajor == 1 && r.ContentLength != 0 {
				hangUpGently(e.writer)
			}
		}
		proxy := httputil.ReverseProxy{
			Transport: transport, BufferPool: copyBuffers{}, ErrorLog: unlogged,
			Rewrite: func(p *httputil.ProxyRequest) {
				p.Out.URL.Scheme, p.Out.URL.Host, p.Out.URL.RawQuery = "http", "worker", r.URL.RawQuery
				p.Out.Header.Set(secretHeader, secret)
				p.Out.Header.Set(sourceHeader, r.RemoteAddr)
				sendMark(marks.Mark(), p.Out.Header)
			},
			ModifyResponse: func(answer *http.Response) error {
				if err := marks.RequireAndKeep(ctx, takeMark(answer.Header)); err != nil {
					return err
				}
				if answer.Close {
					hangUp()
				}
				if r.Method != http.MethodGet && answer.StatusCode == http.StatusOK {
					if err := rt.afterForwardedChange(ctx, r); err != nil {
						return err
					}
				}
				for name := range answer.Header {
					e.Header().Del(name)
				}
				return e.unlessEvicted(func() { e.sending = true })
			},
			ErrorHandler: func(_ http.ResponseWriter, _ *http.Request, err error) {
				hangUp()
				failure = Unavailable("this coordinator's worker did not answer, so the result is unknown")
				if errors.Is(err, entry.ErrMarkNotKept) {
					failure = err
				}
			},
		}
		streamed := r.WithContext(ctx)
		streamed.Body = io.NopCloser(r.Body) // Closing it would wait for a stalled caller.
		proxy.ServeHTTP(e.writer, streamed)
		e.sent = failure == nil
		return failure
	}
	rt.OpenToCustomers(worker.CustomersRoutes()...)
	for pattern, scope := range worker.routes {
		rt.add(pattern, route{scope: scope, pool: open, forwarded: true, handle: forward})
	}
}

// afterForwardedChange returns once the caller's next ask would see what the worker may have changed. A request with
// no API key is an agent's, and changes no terms.
func (rt *Router) afterForwardedChange(ctx context.Context, r *Request) error {
	if _, err := rt.catalog.Sync(ctx); err != nil || r.Key == nil {
		return err
	}
	return rt.AfterChange(ctx)
}

// hangUpGently has the server close the connection half a second after its answer. If it closed at once on a body that is
// still arriving, the reset could reach the caller first and hide the answer. Only a body over its limit makes net/http wait.
func hangUpGently(w http.ResponseWriter) {
	w.Header().Set("Connection", "close")
	_, _ = io.ReadAll(http.MaxBytesReader(w, io.NopCloser(strings.NewReader("x")), 0))
}

// Forwarded returns the worker's end of Forward.
func (rt *Router) Forwarded(secret string, marks WorkersMarks) http.Handler {
	rt.limits.sending = func(h http.Header) { sendMark(marks.OwnMark(), h) }
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		// Any user of the machine can reach the socket.
		if subtle.ConstantTimeCompare([]byte(r.Header.Get(secretHeader)), []byte(secret)) != 1 {
			http.Error(w, "only the coordinator may call its worker", http.StatusForbidden)
			return
		}
		marks.Require(takeMark(r.Header))
		r.RemoteAddr = r.Header.Get(sourceHeader)
		rt.ServeHTTP(w, r)
	})
}

// unlogged takes the proxy's notes of callers that left, which anyone could fill a log with.
var unlogged = log.New(io.Discard, "", 0)

type (
	copyBuffers struct{}
	copyBuffer  = [64 << 10]byte
)

var spareCopyBuffers = sync.Pool{New: func() any { return new(copyBuffer) }}

func (copyBuffers) Get() []byte  { return spareCopyBuffers.Get().(*copyBuffer)[:] }
func (copyBuffers) Put(b []byte) { spareCopyBuffers.Put((*copyBuffer)(b)) }

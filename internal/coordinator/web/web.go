// Package web is what every route of the HTTP API shares: API keys, limits, JSON and problems.
package web

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/protocol/calls"
	"regioncheck/internal/protocol/quickjson"
)

// requestTimeout bounds a request's wait for the ledger, unless its route is a stream. It counts
// from the arrival of a body that took long.
const requestTimeout = 10 * time.Second

// Router sends each request to its route once its API key has been checked.
type Router struct {
	// Log gets a line for each change.
	Log *slog.Logger
	// AfterChange is called once the catalog shows a request's change. The answer waits for it.
	AfterChange func(context.Context) error

	mux     *http.ServeMux
	catalog *catalog.Catalog
	routes  map[string]api.Scope
	limits  *limits
	streams streams
	// forCustomers has the patterns that a key which is held to a label may use.
	forCustomers map[string]bool
}

// Request is a request whose key allows its route.
type Request struct {
	*http.Request
	// Key is nil on a Public route.
	Key *catalog.APIKey
	// KeyHash is its id in the catalog.
	KeyHash string
	// Tenant is the key's tenant or, for an operator's key, the one that the header
	// api.TenantHeader names. Only there can it be empty.
	Tenant string

	exchange *exchange
	catalog  *catalog.Catalog
	log      *slog.Logger
	secret   string // the API key
	body     []byte
	changed  bool // Change has succeeded
	// awaitsArchive holds the answer back until the archive has every change so far.
	awaitsArchive bool
	// mendsLedger spares it the wait for a restored ledger's other replicas.
	mendsLedger bool
	// untimed is a JSON route's context before its time limit.
	untimed context.Context
	allowed time.Duration // beyond requestTimeout
	// cleanups run once the request is answered.
	cleanups []func()
}

// NewRouter returns a router with no routes.
func NewRouter(c *catalog.Catalog) *Router {
	rt := &Router{Log: slog.Default(), mux: http.NewServeMux(), catalog: c, routes: map[string]api.Scope{}, limits: newLimits()}
	rt.forCustomers = map[string]bool{}
	rt.AfterChange = func(context.Context) error { return nil }
	rt.streams.open = semaphore.NewWeighted(allStreams)
	rt.streams.ending, rt.streams.end = context.WithCancel(context.Background())
	return rt
}

// JSON adds a route that answers 200 with what handle returns. Its pattern is one of http.ServeMux.
// An *api.Problem is sent as it is, and any other error becomes retry-later.
func (rt *Router) JSON(pattern string, scope api.Scope, handle func(r *Request) (any, error)) {
	rt.Stream(pattern, scope, withJSON(handle))
}

func withJSON(handle func(r *Request) (any, error)) func(http.ResponseWriter, *Request) error {
	return func(w http.ResponseWriter, r *Request) error {
		r.untimed = r.Context()
		r.startClock()
		answer, err := handle(r)
		if err != nil {
			return err
		}
		return WriteJSON(w, answer)
	}
}

// ForTenant is JSON for a route that refuses an operator's request that names no tenant.
func (rt *Router) ForTenant(pattern string, scope api.Scope, handle func(r *Request) (any, error)) {
	rt.JSON(pattern, scope, func(r *Request) (any, error) {
		if err := r.NeedTenant(); err != nil {
			return nil, err
		}
		return handle(r)
	})
}

// Pad makes the answer fill a packet, so that it is lost wherever large packets are.
func (r *Request) Pad() { r.exchange.Header().Set(calls.PaddingHeader, calls.Padding) }

// Allow makes a JSON route's time limit longer, for work that is known to take some time.
func (r *Request) Allow(more time.Duration) {
	r.allowed = more
	r.startClock()
}

func (r *Request) startClock() {
	ctx, cancel := context.WithTimeout(r.untimed, requestTimeout+r.allowed)
	r.Request, r.cleanups = r.WithContext(ctx), append(r.cleanups, cancel)
}

func (r *Request) cleanUp() {
	for _, cleanup := range r.cleanups {
		cleanup()
	}
}

// Stream adds a route that writes its own answer and sets its own time limit.
// The answer is sent once handle has returned, unless that is with an error.
func (rt *Router) Stream(pattern string, scope api.Scope, handle func(w http.ResponseWriter, r *Request) error) {
	rt.add(pattern, route{scope: scope, pool: rt.limits.transit, handle: handle})
}

type route struct {
	scope     api.Scope
	pool      *fair.Pool
	forwarded bool
	handle    func(http.ResponseWriter, *Request) error
	// refused, if set, is told of a request that failed before a Service had its calls.
	refused func(*http.Request, error)
}

func (rt *Router) add(pattern string, to route) {
	rt.routes[pattern] = to.scope
	rt.mux.HandleFunc(pattern, func(w http.ResponseWriter, plain *http.Request) {
		ctx, cancel := context.WithCancel(plain.Context())
		e := &exchange{limits: rt.limits, writer: w, cancel: cancel, http1: plain.ProtoMajor == 1}
		if plain.ProtoMajor == 2 { // A length that is not known is -1.
			e.unread = int64(min(uint64(plain.ContentLength), MaxUnreadBytes))
		}
		defer e.end()
		err := rt.serve(e, plain.WithContext(ctx), to)
		if err != nil && to.refused != nil && !e.taken {
			to.refused(plain, err)
		}
		e.send(err)
	})
}

func (rt *Router) serve(e *exchange, plain *http.Request, to route) error {
	if err := e.holdFor(to.pool, fair.Source(plain.RemoteAddr)); err != nil {
		return err
	}
	r, err := rt.authorize(plain, to.scope)
	if err != nil {
		return err
	}
	if err := checkQuery(plain.URL.RawQuery); err != nil {
		return err
	}
	r.exchange, r.catalog, r.log = e, rt.catalog, rt.Log
	defer r.cleanUp()
	if to.scope != Public {
		err = e.holdFor(to.pool, "tenant "+r.share())
	}
	if err == nil { // It may wait for the ledger, and so must not hold a turn that all operators share.
		err = r.recordReading(to)
	}
	if err == nil && to.scope != Public && to.scope != api.ScopeCheck {
		err = r.admit(to.forwarded)
	}
	if err != nil {
		return err
	}
	if err := to.handle(e, r); err != nil {
		return err
	}
	if r.changed { // It was saved only if the key held.
		err = rt.AfterChange(plain.Context())
	} else {
		err = r.mayAnswer(plain.Context(), to)
	}
	if err != nil {
		return err
	}
	return r.awaitArchive()
}

// Routes returns the scope of each route, by its pattern.
func (rt *Router) Routes() map[string]api.Scope { return maps.Clone(rt.routes) }

func (rt *Router) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	w.Header().Set("X-Content-Type-Options", "nosniff")
	w.Header().Set("Cache-Control", "no-store")
	// The mux would redirect a doubled slash, and few callers follow that with their body.
	if strings.Contains(r.URL.EscapedPath(), "//") {
		writeProblem(w, api.Refuse(api.CodeNotFound, "there is nothing at %.200q: it has a doubled slash", r.URL.Path))
	} else if _, pattern := rt.mux.Handler(r); pattern == "" {
		writeProblem(w, rt.noRoute(w, r))
	} else {
		rt.mux.ServeHTTP(w, r)
	}
}

var methods = []string{http.MethodGet, http.MethodHead, http.MethodPost, http.MethodPut, http.MethodPatch, http.MethodDelete}

func (rt *Router) noRoute(w http.ResponseWriter, r *http.Request) *api.Problem {
	var allowed []string
	other := r.Clone(r.Context())
	for _, other.Method = range methods {
		if _, pattern := rt.mux.Handler(other); pattern != "" {
			allowed = append(allowed, other.Method)
		}
	}
	switch path := r.URL.Path; {
	case allowed != nil:
		w.Header().Set("Allow", strings.Join(allowed, ", "))
		return api.Refuse(api.CodeMethodNotAllowed, "%.200q takes %s, and not %.20s", path, strings.Join(allowed, " or "), r.Method)
	case path != "/" && strings.HasSuffix(path, "/"):
		return api.Refuse(api.CodeNotFound, "there is nothing at %.200q: no path of the API ends with a slash", path)
	default:
		return api.Refuse(api.CodeNotFound, "there is nothing at %.200q: /v1/openapi.yaml lists the routes", path)
	}
}

// Query returns the request's parameters. It refuses any that is repeated or not known, since a
// misspelt filter must not pass as none.
func (r *Request) Query(known ...string) (url.Values, error) { return r.QueryWithList(nil, known...) }

// QueryWithList is Query for a route that also takes parameters which may be repeated.
func (r *Request) QueryWithList(lists []string, known ...string) (url.Values, error) {
	query, err := parseQuery(r.URL.RawQuery, lists)
	if err != nil {
		return nil, err
	}
	for name := range query {
		if !slices.Contains(lists, name) && !slices.Contains(known, name) {
			return nil, api.Refuse(api.CodeBadRequest, "%.40q: the parameters are %s", name, strings.Join(slices.Concat(lists, known), ", "))
		}
	}
	return query, nil
}

// WriteJSON answers 200 with value.
func WriteJSON(w http.ResponseWriter, value any) error {
	return write(w, http.StatusOK, "application/json", value)
}

// ProblemOf returns err's problem. An error that is none leaves the result unknown, so it is
// logged and becomes retry-later.
func ProblemOf(err error) *api.Problem {
	if problem, ok := errors.AsType[*api.Problem](err); ok {
		return problem
	}
	if !errors.Is(err, context.Canceled) {
		logFailure.Do(func() { slog.Warn("answering retry-later", "error", err) })
	}
	if errors.Is(err, entry.ErrMarkNotKept) {
		return Unavailable(entry.ErrMarkNotKept.Error() + ", so the result is unknown")
	}
	if errors.Is(err, entry.ErrArchive) {
		return Unavailable(entry.ErrArchive.Error() + ": the operator's `regioncheck status` says why")
	}
	return Unavailable("the ledger did not answer, so the result is unknown")
}

// Unavailable returns retry-later with a short wait, spread so that callers do not return together.
func Unavailable(detail string) *api.Problem {
	const least, spread = 100 * time.Millisecond, 400 * time.Millisecond
	return api.RetryLater(api.CodeUnavailable, least+rand.N(spread), detail)
}

func writeProblem(w http.ResponseWriter, problem *api.Problem) {
	if problem.Temporary() {
		w.Header().Set("Retry-After", strconv.FormatInt(max(1, (problem.RetryAfterMs+999)/1000), 10))
	}
	if problem.Code == api.CodeUnauthorized {
		w.Header().Set("WWW-Authenticate", "Bearer")
	}
	_ = write(w, problem.Status, "application/problem+json", problem) // A problem always encodes.
}

func write(w http.ResponseWriter, status int, contentType string, value any) error {
	w.Header().Set("Content-Type", contentType)
	w.WriteHeader(status)
	// The exchange collects the pieces, and drops them on an error. A problem's detail may quote bytes of the request
	// that are not UTF-8.
	if err := quickjson.Write(w, value, jsontext.AllowInvalidUTF8(true)); err != nil {
		return err
	}
	_, err := io.WriteString(w, "\n")
	return err
}

var logFailure = rate.Sometimes{Interval: time.Second}

package main

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"os"
	"sync"
	"sync/atomic"
	"time"
)

// These types are the members of api/openapi.yaml that the check uses.

type ask struct {
	Region     string      `json:"region"`
	Subject    string      `json:"subject"`
	SubjectKey string      `json:"subject_key"`
	Context    string      `json:"context"`
	Hint       point       `json:"hint,omitzero"`
	Policy     policy      `json:"policy,omitzero"`
	Data       string      `json:"data,omitempty"`
	After      *submitBody `json:"after,omitempty"`
	NearKm     float64     `json:"near_km,omitempty"`
	Device     *device     `json:"device,omitempty"`
	PatienceMs int         `json:"patience_ms,omitempty"`
}

type device struct {
	Position   point   `json:"position"`
	AccuracyKm float64 `json:"accuracy_km"`
}

type policy struct {
	MinVerifiers int      `json:"min_verifiers,omitempty"`
	SurviveLiar  bool     `json:"survive_liar,omitempty"`
	Anchor       bool     `json:"anchor,omitempty"`
	TwoAnchors   bool     `json:"two_anchors,omitempty"`
	Waive        []string `json:"waive,omitempty"`
}

type challenge struct {
	ID        string   `json:"challenge"`
	Token     string   `json:"token"`
	Verifiers []target `json:"verifiers"`
}

type target struct {
	ID    string `json:"id"`
	UDP   string `json:"udp"`
	Pass  []byte `json:"pass"`
	Spare bool   `json:"spare,omitempty"`
}

type submitBody struct {
	Token   string   `json:"token"`
	Reports [][]byte `json:"reports,omitempty"`
}

type verdict struct {
	Challenge string     `json:"challenge"`
	Tenant    string     `json:"tenant"`
	Seq       uint64     `json:"seq"`
	Outcome   string     `json:"outcome"`
	Token     string     `json:"token"`
	Evidence  *evidence  `json:"evidence,omitempty"`
	Redacted  *redaction `json:"redacted,omitempty"`
	particulars
}

type redaction struct {
	Token string `json:"token"`
}

// particulars are what else an erasure must take from a verdict. An export has the last two.
type particulars struct {
	Subject   string   `json:"subject,omitempty"`
	Reason    string   `json:"reason,omitempty"`
	Within    *circle  `json:"within,omitempty"`
	Addresses []string `json:"addresses,omitempty"`
	Decision  string   `json:"decision,omitempty"`
	Device    *device  `json:"device,omitempty"`
	Context   string   `json:"context,omitempty"`
	Record    []byte   `json:"record,omitempty"`
}

// signed gives the token in which the service vouches for the verdict.
func (v verdict) signed() string {
	if v.Redacted != nil {
		return v.Redacted.Token
	}
	return v.Token
}

const (
	confirmed = "CONFIRMED"
	rejected  = "REJECTED"
)

type evidence struct {
	Measurements []measurement `json:"measurements"`
	Record       []byte        `json:"record"`
}

type measurement struct {
	Verifier string `json:"verifier"`
	Listing  string `json:"listing"`
	Counted  bool   `json:"counted"`
	Reason   string `json:"reason,omitempty"`
	Report   []byte `json:"report,omitempty"`
}

// used says that the report gave a disc.
func (m measurement) used() bool { return m.Counted || m.Reason == "too_slow" }

type page struct {
	Verdicts []verdict `json:"verdicts"`
	Next     uint64    `json:"next"`
	More     bool      `json:"more"`
}

type signingKey struct {
	ID          string `json:"kid"`
	X           string `json:"x"`
	Endorsement []byte `json:"endorsement"`
}

type listing struct {
	ID       string `json:"id"`
	Verifier string `json:"verifier"`
	Key      string `json:"key"`
}

type problem struct {
	Status       int    `json:"status"`
	Code         string `json:"code"`
	RetryAfterMs int64  `json:"retry_after_ms"`
}

// A service reaches the coordinators. It never repeats a request, so that each try is in the trace.
type service struct {
	route     atomic.Pointer[route]
	streamKey string // opens the streams that carry submissions
}

const callTimeout = 5 * time.Second

type route struct {
	urls     []string
	http     *http.Client
	upgrades *http.Client // speaks HTTP/1.1, which a stream needs
	streams  sync.Map     // of *streamSlot
}

// connect takes up the site's present addresses and authority. Its certificates are checked at a date that far ahead.
func (s *service) connect(site *site, ahead time.Duration) error {
	authority, err := os.ReadFile(site.path("cluster/ca.pem"))
	if err != nil {
		return err
	}
	roots := x509.NewCertPool()
	roots.AppendCertsFromPEM(authority)
	transport := &http.Transport{
		TLSClientConfig:   &tls.Config{RootCAs: roots, Time: func() time.Time { return time.Now().Add(ahead) }},
		ForceAttemptHTTP2: true,
		MaxConnsPerHost:   16,
		HTTP2:             &http.HTTP2Config{SendPingTimeout: 3 * time.Second, PingTimeout: 3 * time.Second},
	}
	s.route.Store(&route{
		urls: site.described().URLs, http: &http.Client{Transport: transport, Timeout: callTimeout},
		upgrades: &http.Client{Transport: &http.Transport{TLSClientConfig: transport.TLSClientConfig.Clone()}, Timeout: callTimeout},
	})
	return nil
}

// call sends body, or a GET without one, to a coordinator drawn at random. Half of the calls that can go on a stream do so.
func (s *service) call(ctx context.Context, path, apiKey string, body, answer any) (r reply) {
	method, payload := http.MethodGet, []byte(nil)
	if body != nil {
		method = http.MethodPost
		payload, _ = json.Marshal(body) // the types above cannot fail
	}
	route := s.route.Load()
	via := rand.IntN(len(route.urls))
	r.Sent, r.Via = now(), fmt.Sprint("c", via+1)
	defer func() { r.Ended = now() }()
	if word := streamWords[path]; word != "" && body != nil && rand.IntN(2) == 0 {
		if open := route.stream(via, cmp.Or(apiKey, s.streamKey)); open != nil {
			r.Streamed = true
			open.call(ctx, word, payload, answer, &r)
			return r
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, route.urls[via]+path, bytes.NewReader(payload))
	if err != nil {
		return r
	}
	request.Header.Set("Content-Type", "application/json")
	if apiKey != "" {
		request.Header.Set("Authorization", "Bearer "+apiKey)
	}
	response, err := route.http.Do(request)
	if err != nil {
		return r
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return r
	}
	r.Status, r.RetryAfter = response.StatusCode, response.Header.Get("Retry-After") != ""
	var p problem
	if r.Status != http.StatusOK {
		answer = &p
	}
	if json.Unmarshal(text, answer) != nil {
		p.Code = "(not JSON)"
	}
	r.Code = p.Code
	return r
}

// callEach sends one item to path, or several to its batch, and gives each item's own reply.
func callEach[In, Out any](ctx context.Context, s *service, path, apiKey string, items []In) ([]reply, []*Out) {
	replies, answers := make([]reply, len(items)), make([]*Out, len(items))
	if len(items) == 1 {
		replies[0] = s.call(ctx, path, apiKey, items[0], &answers[0])
		return replies, answers
	}
	var results []struct {
		OK      *Out    `json:"ok"`
		Problem problem `json:"problem"`
	}
	whole := s.call(ctx, path+"/batch", apiKey, items, &results)
	if whole.Status == http.StatusOK && len(results) != len(items) {
		whole.Code, results = "(a batch of another length)", nil
	}
	for i := range replies {
		replies[i] = whole
	}
	for i, result := range results {
		if answers[i] = result.OK; result.OK == nil {
			p := result.Problem
			replies[i].Status, replies[i].Code, replies[i].RetryAfter = p.Status, p.Code, p.RetryAfterMs > 0
		}
	}
	return replies, answers
}

func (r reply) ok() bool { return r.Status == http.StatusOK && r.Code == "" }

func (r reply) retryLater() bool {
	return r.Status == http.StatusTooManyRequests || r.Status == http.StatusServiceUnavailable
}

// definite says that the request either succeeded or changed nothing and need not be repeated.
func (r reply) definite() bool { return r.Status != 0 && !r.retryLater() }

// sleep reports whether the whole time passed.
func sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(d):
		return true
	}
}

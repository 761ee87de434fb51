// Package client calls a regioncheck cluster. It spreads calls over the nearest coordinators, and tries
// another when one fails or is slow. It honours HTTPS_PROXY and NO_PROXY.
// A refusal or a retry-later comes back as an *api.Problem.
package client

import (
	"bytes"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"regioncheck/api"
	"regioncheck/internal/base/buffers"
	"regioncheck/internal/protocol/calls"
	"regioncheck/internal/protocol/quickjson"
)

// callTimeout is one coordinator's time for a call that is not part of a check.
const callTimeout = 15 * time.Second

// slowestByte is how long a byte of a request may take to arrive, which is 64 kbit/s.
const slowestByte = 125 * time.Microsecond

// Config says how to reach a cluster.
type Config struct {
	// URLs are the coordinators', such as https://c1.example.com:8443. A client that has two or more, and an API key,
	// learns the rest from the cluster. With one it uses no other.
	URLs []string
	// APIKey may be empty for a prover, which only submits.
	APIKey string
	// Tenant is who an admin key acts for.
	Tenant string
	// RootCAs vouch for the coordinators. Nil means the system's.
	RootCAs *x509.CertPool
	// CAFile, if set, is a PEM file to use in place of RootCAs. It is read again as it changes, so that a
	// rotation of the authority needs no restart.
	CAFile string
	// Unbatched gives every ask and submission its own HTTP request, where by default they share one WebSocket to each
	// coordinator. Its gain is that a proxy can then log, limit and balance each call. It is off because a request for each
	// call cost a saturated coordinator 523 µs a check, against 227 on a WebSocket, and because a flood of requests queues for
	// connections. Turn it on if a proxy must see each call. A proxy that refuses WebSockets does not need it, since the
	// client then makes requests by itself. See journal/stream.md.
	Unbatched bool
	// Sticky keeps to one coordinator until it fails, so that the client needs one connection and not one to each. It is off
	// because it makes plain requests, as Unbatched does, and spreads no load. Turn it on for a program that makes few calls
	// and runs on many machines, as the agent does. See journal/fleet.md.
	Sticky bool
}

// Client is safe for concurrent use. Share one, so that calls share its connections.
type Client struct {
	transport    *transport
	header       http.Header
	coordinators *failover
	streams      *streams // nil if every call is a request
	learner      *learner // nil if the client learns nothing
	issued       issued
	asks         service[api.Challenge]
	preparations service[api.Preparation]
	submissions  service[api.Verdict]
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no coordinator URL was given")
	}
	var urls []string
	for _, raw := range config.URLs {
		if !isHTTPS(raw) {
			return nil, fmt.Errorf("the coordinator URL %q is not of the form https://HOST:PORT", raw)
		}
		urls = append(urls, strings.TrimSuffix(raw, "/"))
	}
	header := http.Header{"Content-Type": {"application/json"}}
	if config.APIKey != "" {
		header.Set("Authorization", "Bearer "+config.APIKey)
	}
	if config.Tenant != "" {
		header.Set(api.TenantHeader, config.Tenant)
	}
	// A flood of asks can take every connection, and neither pings nor checks that have begun may queue behind it.
	var usual, submissions, pings *transport
	for _, t := range []**transport{&usual, &submissions, &pings} {
		var err error
		if *t, err = newTransport(config); err != nil {
			return nil, fmt.Errorf("read the authority: %w", err)
		}
	}
	c := &Client{transport: usual, header: header, coordinators: &failover{pool: newPool(urls, config.Sticky), ping: pings}}
	if config.Sticky {
		submissions = usual
	}
	c.preparations = service[api.Preparation]{client: c, word: calls.Prepare, path: "/v1/preparations", transport: usual}
	c.asks = service[api.Challenge]{client: c, word: calls.Ask, path: "/v1/challenges", transport: usual}
	c.submissions = service[api.Verdict]{client: c, word: calls.Submit, path: "/v1/verdicts", transport: submissions}
	if len(urls) > 1 && !config.Sticky {
		c.asks.hedger, c.submissions.hedger = newHedger(), newHedger()
		c.coordinators.asks, c.coordinators.submissions = c.asks.hedger, c.submissions.hedger
	}
	if !config.Unbatched && !config.Sticky {
		c.streams = &streams{transport: usual, header: header, oneURL: len(c.coordinators.pool.members) == 1, byURL: map[string]*lanes{}}
	}
	if config.APIKey != "" && !config.Sticky && (len(urls) > 1 || c.streams != nil) {
		c.learner = &learner{header: header, from: c.coordinators, streams: c.streams}
	}
	return c, nil
}

func isHTTPS(raw string) bool {
	parsed, err := url.Parse(raw)
	return err == nil && parsed.Scheme == "https" && parsed.Host != ""
}

// Close releases the client's connections. A later call makes new ones.
func (c *Client) Close() {
	c.learner.close()
	c.coordinators.close()
	c.transport.closeIdle()
	c.submissions.transport.closeIdle()
	if c.streams != nil {
		c.streams.close()
	}
}

// Do makes any call of the API. It sends in as JSON, or as it is if it is a []byte, and decodes
// the answer into out, or stores it there if out is a *[]byte. Either may be nil.
func (c *Client) Do(ctx context.Context, method, path string, in, out any) error {
	return c.call(ctx, callTimeout, method, path, in, out)
}

// answer is Do for a call that answers with a T.
func answer[T any](ctx context.Context, c *Client, method, path string, in any) (T, error) {
	var out T
	err := c.Do(ctx, method, path, in, &out)
	return out, err
}

// get reads a T from a route that may wait before it answers.
func get[T any](ctx context.Context, c *Client, wait time.Duration, path string) (*T, error) {
	out := new(T)
	if err := c.call(ctx, callTimeout+wait, http.MethodGet, path, nil, out); err != nil {
		return nil, err
	}
	return out, nil
}

// call gives each coordinator that it tries at most timeout, and the time that a slow link needs for the body.
func (c *Client) call(ctx context.Context, timeout time.Duration, method, path string, in, out any) error {
	body, err := encode(in)
	if err != nil {
		return err
	}
	timeout = max(timeout, min(timeout+time.Duration(len(body))*slowestByte, uploadTimeout))
	return c.send(ctx, false, request{method: method, url: path, header: c.headerFor(ctx, method), body: body, out: out, timeout: timeout})
}

// send makes a request whose url is only a path.
func (c *Client) send(ctx context.Context, repeatable bool, r request) error {
	return c.coordinators.try(ctx, repeatable, func(ctx context.Context, base string, connected func()) error {
		sent := r
		sent.url, sent.connected = base+r.url, connected
		return c.transport.do(ctx, sent)
	})
}

func encode(in any) ([]byte, error) {
	if body, isRaw := in.([]byte); isRaw || in == nil {
		return body, nil
	}
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	if err := quickjson.Write(buffer, in); err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "cannot encode the request: %v", err)
	}
	return bytes.Clone(buffer.Bytes()), nil
}

// mostReserved bounds the memory that is taken on the word of an answer's Content-Length.
const mostReserved = 4 << 20

// mostWindow is the most memory that RFC 9659 lets zstd need.
const mostWindow = 8 << 20

func decode(response *http.Response, out any) error {
	buffer := buffers.Get()
	defer buffers.Put(buffer)
	buffer.Grow(int(min(max(response.ContentLength, 0), mostReserved)) + bytes.MinRead)
	var answer io.Reader = response.Body
	switch response.Header.Get("Content-Encoding") {
	case "gzip":
		unpacked, err := gzip.NewReader(answer)
		if err != nil {
			return err
		}
		answer = unpacked
	case "zstd":
		unpacked, err := zstd.NewReader(answer, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxWindow(mostWindow))
		if err != nil {
			return err
		}
		defer unpacked.Close()
		answer = unpacked
	}
	if _, err := buffer.ReadFrom(answer); err != nil {
		return err
	}
	body := buffer.Bytes()
	if location, err := response.Location(); err == nil && response.StatusCode/100 == 3 {
		return fmt.Errorf("%s answered %s, and no redirect is followed: if the service has moved to %s://%.200s, use that URL",
			response.Request.URL.Host, response.Status, location.Scheme, location.Host)
	}
	if response.StatusCode != http.StatusOK {
		problem := new(api.Problem)
		if json.Unmarshal(body, problem) != nil || problem.Code == "" {
			return fmt.Errorf("%s answered %s", response.Request.URL.Host, response.Status)
		}
		return problem
	}
	switch out := out.(type) {
	case nil:
		return nil
	case *[]byte:
		*out = bytes.Clone(body)
		return nil
	case *api.Challenge, *api.Verdict, *api.AuditPage, *api.FeedPage:
		return quickjson.Unmarshal(body, out)
	default:
		return json.Unmarshal(body, out)
	}
}

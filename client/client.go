// Package client calls a regioncheck cluster. It spreads calls over the coordinators and tries
// another when one fails. A refusal or a retry-later comes back as an *api.Problem.
package client

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
)

const (
	dialTimeout = time.Second
	// callTimeout is one coordinator's time for a call that is not part of a check.
	callTimeout     = 15 * time.Second
	idleConnections = 256
)

// Config says how to reach a cluster.
type Config struct {
	// URLs are the coordinators', such as https://c1.example.com:8443.
	URLs []string
	// APIKey may be empty for a prover, which only submits.
	APIKey string
	// Tenant is who an admin key acts for.
	Tenant string
	// RootCAs vouch for the coordinators. Nil means the system's.
	RootCAs *x509.CertPool
	// Unbatched gives every ask and submission its own request. By default those made within
	// 2 ms of another share one, which costs both ends far less.
	Unbatched bool
	// Sticky keeps to one coordinator until it fails, so that a caller who makes few calls needs one connection.
	Sticky bool
}

// Client is safe for concurrent use. Share one, so that calls share its connections.
type Client struct {
	http         *http.Client
	header       http.Header
	coordinators *pool
	asks         *batched[api.Challenge]
	submissions  *batched[api.Verdict]
}

// New returns a client. It connects on first use.
func New(config Config) (*Client, error) {
	if len(config.URLs) == 0 {
		return nil, errors.New("no coordinator URL was given")
	}
	coordinators := &pool{sticky: config.Sticky, home: rand.N(len(config.URLs))}
	for _, raw := range config.URLs {
		if parsed, err := url.Parse(raw); err != nil || parsed.Scheme != "https" || parsed.Host == "" {
			return nil, fmt.Errorf("the coordinator URL %q is not of the form https://HOST:PORT", raw)
		}
		coordinators.members = append(coordinators.members, &coordinator{url: strings.TrimSuffix(raw, "/")})
	}
	header := http.Header{"Content-Type": {"application/json"}}
	if config.APIKey != "" {
		header.Set("Authorization", "Bearer "+config.APIKey)
	}
	if config.Tenant != "" {
		header.Set(api.TenantHeader, config.Tenant)
	}
	transport := &http.Transport{
		DialContext:         (&net.Dialer{Timeout: dialTimeout}).DialContext,
		TLSClientConfig:     &tls.Config{RootCAs: config.RootCAs, MinVersion: tls.VersionTLS12},
		TLSHandshakeTimeout: checkTimeout,
		MaxIdleConnsPerHost: idleConnections,
		MaxConnsPerHost:     idleConnections,
		IdleConnTimeout:     time.Minute,
		DisableCompression:  true,
	}
	c := &Client{http: &http.Client{Transport: transport}, header: header, coordinators: coordinators}
	c.asks = newBatched[api.Challenge](c, "/v1/challenges", config.Unbatched)
	submitter := *c
	if config.Unbatched && !config.Sticky {
		// A flood of asks takes every connection, and checks that have begun must not queue behind it.
		submitter.http = &http.Client{Transport: transport.Clone()}
	}
	c.submissions = newBatched[api.Verdict](&submitter, "/v1/verdicts", config.Unbatched)
	return c, nil
}

// Close releases the client's connections. A later call makes new ones.
func (c *Client) Close() {
	c.http.CloseIdleConnections()
	c.submissions.client.http.CloseIdleConnections()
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

// call tries each coordinator at most once, for at most timeout each.
func (c *Client) call(ctx context.Context, timeout time.Duration, method, path string, in, out any) error {
	body, err := encode(in)
	if err != nil {
		return err
	}
	return c.coordinators.try(ctx, func(base string) error { return c.attempt(ctx, timeout, method, base+path, body, out) })
}

func (c *Client) attempt(ctx context.Context, timeout time.Duration, method, url string, body []byte, out any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = c.header
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	return decode(response, out)
}

func encode(in any) ([]byte, error) {
	if body, isRaw := in.([]byte); isRaw || in == nil {
		return body, nil
	}
	body, err := json.Marshal(in)
	if err != nil {
		return nil, api.Refuse(api.CodeBadRequest, "cannot encode the request: %v", err)
	}
	return body, nil
}

func decode(response *http.Response, out any) error {
	body, err := io.ReadAll(response.Body)
	if err != nil {
		return err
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
		*out = body
		return nil
	default:
		return json.Unmarshal(body, out)
	}
}

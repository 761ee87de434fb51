package bulletin

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/url"
	"time"

	"regioncheck/internal/base/sleep"
	"regioncheck/internal/pki/identity"
)

// Role is the role in the certificate that a run's hosts share. Its authority is the run's own, not the cluster's.
const Role = identity.Coordinator

const (
	// holdFor is how long the board holds a question about a fact that is not there.
	holdFor = 10 * time.Second
	// patience bounds one request, beyond the time that its body takes at slowestBytes a second.
	patience     = holdFor + 5*time.Second
	slowestBytes = 1 << 20
	retryPause   = 250 * time.Millisecond
	clockLooks   = 20
	maxFactBytes = 4 << 30
)

// Serve lets holders of id reach the board at addr, until stop is called.
func (b *Local) Serve(id *identity.Identity, addr string) (stop func(), err error) {
	listener, err := id.Listen(addr, Role)
	if err != nil {
		return nil, err
	}
	routes := http.NewServeMux()
	routes.HandleFunc("GET /v1/clock", func(w http.ResponseWriter, _ *http.Request) { _, _ = fmt.Fprint(w, time.Since(b.epoch)) })
	routes.HandleFunc("GET /v1/facts/{name}", func(w http.ResponseWriter, r *http.Request) {
		ctx, cancel := context.WithTimeout(r.Context(), holdFor)
		defer cancel()
		value, err := b.Await(ctx, r.PathValue("name"))
		if err != nil {
			w.WriteHeader(http.StatusNotFound)
		}
		_, _ = w.Write(value)
	})
	routes.HandleFunc("PUT /v1/facts/{name}", func(w http.ResponseWriter, r *http.Request) {
		value, err := io.ReadAll(http.MaxBytesReader(w, r.Body, maxFactBytes))
		if err != nil || b.Post(r.Context(), r.PathValue("name"), value) != nil {
			w.WriteHeader(http.StatusBadRequest)
		}
	})
	// Hosts of an earlier run may still be knocking, and their failed handshakes are not news.
	server := &http.Server{Handler: routes, ReadHeaderTimeout: patience, ErrorLog: log.New(io.Discard, "", 0)}
	server.ConnState = func(conn net.Conn, state http.ConnState) {
		if state == http.StateActive {
			_, _ = identity.PeerOf(conn) // or the listener counts it as a stranger's
		}
	}
	go func() { _ = server.Serve(listener) }()
	return func() {
		// The last hosts to post must hear that they did.
		ctx, cancel := context.WithTimeout(context.Background(), time.Second)
		defer cancel()
		_, _ = server.Shutdown(ctx), server.Close()
	}, nil
}

// Remote reaches another host's board. Each call is repeated until it works or its context ends.
type Remote struct {
	addr string
	http *http.Client
}

// Dial returns the board at addr. It connects on first use.
func Dial(id *identity.Identity, addr string) *Remote {
	dial := func(ctx context.Context, _, _ string) (net.Conn, error) { return id.Dial(ctx, addr, Role) }
	return &Remote{addr: addr, http: &http.Client{Transport: &http.Transport{DialTLSContext: dial}}}
}

var errNotYet = errors.New("not posted yet")

func (r *Remote) once(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, patience+time.Duration(len(body)/slowestBytes)*time.Second)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, method, "https://"+r.addr+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	response, err := r.http.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = response.Body.Close() }()
	switch response.StatusCode {
	case http.StatusOK:
		return io.ReadAll(response.Body)
	case http.StatusNotFound:
		return nil, errNotYet
	default:
		return nil, errors.New(response.Status)
	}
}

func (r *Remote) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	for {
		answer, err := r.once(ctx, method, path, body)
		if err == nil {
			return answer, nil
		}
		if errors.Is(err, errNotYet) {
			continue
		}
		if sleep.For(ctx, retryPause) != nil {
			return nil, fmt.Errorf("the board at %s: %w", r.addr, errors.Join(context.Cause(ctx), err))
		}
	}
}

// Post implements Board.
func (r *Remote) Post(ctx context.Context, name string, value []byte) error {
	_, err := r.call(ctx, http.MethodPut, "/v1/facts/"+url.PathEscape(name), value)
	return err
}

// Await implements Board.
func (r *Remote) Await(ctx context.Context, name string) ([]byte, error) {
	return r.call(ctx, http.MethodGet, "/v1/facts/"+url.PathEscape(name), nil)
}

// Epoch implements Board. The board read its clock at some moment of each round trip, so the fastest is the best.
func (r *Remote) Epoch(ctx context.Context) (epoch time.Time, doubt time.Duration, err error) {
	for look := range clockLooks {
		sent := time.Now()
		answer, err := r.call(ctx, http.MethodGet, "/v1/clock", nil)
		half := time.Since(sent) / 2
		if err != nil {
			return time.Time{}, 0, err
		}
		age, err := time.ParseDuration(string(answer))
		if err != nil {
			return time.Time{}, 0, err
		}
		if look == 0 || half < doubt {
			epoch, doubt = sent.Add(half-age), half
		}
	}
	return epoch, doubt, nil
}

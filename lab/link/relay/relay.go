// Package relay places unmodified programs, such as regioncheck or a browser, at a position in the lab's world.
//
// A prover goes to whatever addresses its challenge names. So the relay stands in front of the coordinators' API, and
// in every challenge that passes it replaces the verifiers' addresses with ones that lead across the emulated link.
// Whoever asks for the challenge needs only the relay's URL and certificate.
package relay

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httputil"
	"net/url"
	"slices"
	"time"

	"regioncheck/internal/protocol/calls"
	"regioncheck/lab/link"
	"regioncheck/lab/world"
)

// Config says where programs are to be, and which cluster they use.
type Config struct {
	Path link.Path
	// URLs are the coordinators', and CA is the PEM of the authority that vouches for them.
	URLs []string
	CA   []byte
	// Fleet has the verifiers' true positions, and which are cut off. Nil means that all are where the world has them.
	Fleet *link.Fleet
}

// Relay is a running relay. It listens only on this machine.
type Relay struct {
	link      *link.Relay
	transport *http.Transport
	servers   []*http.Server
	urls      []string
	ca        []byte
}

// Start starts a relay.
func Start(config Config) (*Relay, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(config.CA) {
		return nil, errors.New("the cluster's authority is not a PEM certificate")
	}
	if len(config.URLs) == 0 {
		return nil, errors.New("no coordinator URL was given")
	}
	certificate, certificatePEM, err := newCertificate()
	if err != nil {
		return nil, err
	}
	if config.Fleet == nil {
		config.Fleet = worldFleet()
	}
	r := &Relay{
		transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, MaxIdleConnsPerHost: 64, DisableCompression: true},
		ca:        slices.Concat(config.CA, []byte("\n"), certificatePEM),
	}
	if r.link, err = link.StartRelay(config.Fleet, config.Path); err != nil {
		return nil, err
	}
	for _, coordinator := range config.URLs {
		if err := r.front(coordinator, certificate); err != nil {
			r.Close()
			return nil, err
		}
	}
	return r, nil
}

func worldFleet() *link.Fleet {
	var verifiers []link.Verifier
	for _, v := range world.Verifiers() {
		verifiers = append(verifiers, link.Verifier{ID: v.ID, Metro: v.Metro, Position: v.Position})
	}
	return link.NewFleet(verifiers)
}

// front gives one coordinator a stand-in of its own, so that failing over stays the program's business.
func (r *Relay) front(coordinator string, certificate tls.Certificate) error {
	target, err := url.Parse(coordinator)
	if err != nil || target.Scheme != "https" || target.Host == "" {
		return fmt.Errorf("the coordinator URL %q is not of the form https://HOST:PORT", coordinator)
	}
	listener, err := net.Listen("tcp4", "127.0.0.1:0")
	if err != nil {
		return err
	}
	quiet := log.New(io.Discard, "", 0) // a failure is told to the program that it befalls
	requests := &httputil.ReverseProxy{
		Transport: r.transport, ModifyResponse: r.rewrite, ErrorHandler: explain, ErrorLog: quiet,
		Rewrite: func(request *httputil.ProxyRequest) {
			request.SetURL(target)
			request.Out.Header.Del("Accept-Encoding")
		},
	}
	server := &http.Server{
		TLSConfig: &tls.Config{Certificates: []tls.Certificate{certificate}}, ReadHeaderTimeout: time.Minute, ErrorLog: quiet,
		Handler: http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
			if request.URL.Path == calls.Path {
				r.carryStream(w, request, "https://"+target.Host)
			} else {
				requests.ServeHTTP(w, request)
			}
		}),
	}
	r.servers, r.urls = append(r.servers, server), append(r.urls, "https://"+listener.Addr().String())
	go func() { _ = server.ServeTLS(listener, "", "") }() // ends with Close
	return nil
}

// URLs stand for the coordinators', in the same order.
func (r *Relay) URLs() []string { return r.urls }

// CA returns the PEM that programs must trust: the cluster's authority, and the relay's own certificate.
func (r *Relay) CA() []byte { return r.ca }

// Close stops the relay.
func (r *Relay) Close() {
	for _, server := range r.servers {
		_ = server.Close()
	}
	r.transport.CloseIdleConnections()
	r.link.Close()
}

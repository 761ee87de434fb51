package enrol

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/internal/pki/identity"
)

// maxAnswerBytes is far more than News ever holds.
const maxAnswerBytes = 8 << 20

// Caller calls coordinators as a node, over mutual TLS.
type Caller struct {
	transport *http.Transport
	id        *identity.Identity
	shown     atomic.Pointer[x509.Certificate]
}

// NewCaller returns a caller that shows id's certificate.
func NewCaller(id *identity.Identity) *Caller {
	return &Caller{id: id, transport: &http.Transport{
		DialTLSContext: func(ctx context.Context, _, addr string) (net.Conn, error) {
			return id.Dial(ctx, addr, identity.Coordinator)
		},
		IdleConnTimeout:    time.Minute,
		DisableCompression: true,
	}}
}

// Reset drops the open connections, so that the next call shows the current certificate.
func (c *Caller) Reset() { c.transport.CloseIdleConnections() }

// Post sends in to the coordinator at addr, and decodes its answer into out.
func (c *Caller) Post(ctx context.Context, addr, path string, in, out any) error {
	body, err := json.Marshal(in)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "https://"+addr+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	return c.Do(request, out)
}

// Do sends a request to a coordinator, and decodes its answer into out.
func (c *Caller) Do(request *http.Request, out any) error {
	if current := c.id.Certificate(); c.shown.Swap(current) != current {
		c.Reset()
	}
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	answer := io.LimitReader(response.Body, maxAnswerBytes)
	if response.StatusCode == http.StatusOK {
		return json.UnmarshalRead(answer, out)
	}
	problem := new(api.Problem)
	if json.UnmarshalRead(answer, problem) != nil {
		return fmt.Errorf("%s answered %s", request.URL.Host, response.Status)
	}
	return problem
}

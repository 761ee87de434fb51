// Package webhook posts the feed of a tenant's servers' changes to a URL of the tenant's, signed as Standard Webhooks are.
//
// Delivery is in order and at least once: the cursor is saved only after the receiver has accepted every change before it.
package webhook

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/sleep"
)

const (
	// EventType is the type of every message.
	EventType = "servers.changed"
	// secretPrefix may begin a secret, which is in base64.
	secretPrefix     = "whsec_"
	leastSecretBytes = 24

	changesInPost = 100
	pollEvery     = time.Second
	postTimeout   = 15 * time.Second
	// A post that fails is repeated after a pause that doubles from pollEvery up to longestPause.
	longestPause = time.Minute
	// mostDrained is how much of an answer is read, so that its connection can be used again.
	mostDrained = 64 << 10
)

// A Message is the body of one post.
type Message struct {
	Type      string    `json:"type"`
	Timestamp time.Time `json:"timestamp"`
	Data      Data      `json:"data"`
}

// Data has some changes, in order, or else says that the feed has lost some.
type Data struct {
	Changes []api.StateChange `json:"changes"`
	Missed  bool              `json:"missed,omitzero"`
}

// ParseSecret reads a secret as receivers' libraries take it.
func ParseSecret(text string) ([]byte, error) {
	secret, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(text, secretPrefix))
	if err != nil || len(secret) < leastSecretBytes {
		return nil, fmt.Errorf("the secret must be at least %d bytes in base64, as 'openssl rand -base64 32' prints it", leastSecretBytes)
	}
	return secret, nil
}

// Signature returns the value of the header webhook-signature.
func Signature(secret []byte, id string, at time.Time, body []byte) string {
	mac := hmac.New(sha256.New, secret)
	fmt.Fprintf(mac, "%s.%d.%s", id, at.Unix(), body)
	return "v1," + base64.StdEncoding.EncodeToString(mac.Sum(nil))
}

// A Sender carries one feed to one receiver.
type Sender struct {
	// Read is client.Client.FleetChanges.
	Read   func(ctx context.Context, after string) (api.StateChanges, error)
	URL    string
	Secret []byte
	// Transport may be nil.
	Transport http.RoundTripper
	// Save makes a cursor durable.
	Save func(cursor string) error
	Log  *slog.Logger
}

// Run delivers the changes after a cursor until ctx ends. It stops early only if the service refuses it, or it cannot save.
func (s *Sender) Run(ctx context.Context, cursor string) error {
	for {
		page, err := s.Read(ctx, cursor)
		pause, again := client.RetryPause(err)
		switch {
		case ctx.Err() != nil:
			return ctx.Err()
		case err != nil && !again:
			return err
		case err != nil:
			s.Log.Warn("cannot read the feed", "error", err)
		case page.Next != cursor:
			if err := s.deliver(ctx, cursor, page); err != nil {
				return err
			}
			cursor = page.Next
			if page.More {
				continue
			}
		}
		if err := sleep.For(ctx, max(pause, pollEvery)); err != nil {
			return err
		}
	}
}

// deliver posts all of the page after a cursor, and then saves the next.
func (s *Sender) deliver(ctx context.Context, cursor string, page api.StateChanges) error {
	if page.Missed {
		s.Log.Error("the feed has lost changes since the cursor: 'regioncheck fleet status' has the present states")
		if err := s.insist(ctx, "missed_"+cursor+"_"+page.Next, Message{EventType, time.Now().UTC(), Data{Missed: true}}); err != nil {
			return err
		}
	}
	for some := range slices.Chunk(page.Changes, changesInPost) {
		if err := s.insist(ctx, some[0].ID+"_"+some[len(some)-1].ID, Message{EventType, some[0].At, Data{Changes: some}}); err != nil {
			return err
		}
	}
	return s.Save(page.Next)
}

// insist posts a message until it is accepted.
func (s *Sender) insist(ctx context.Context, id string, message Message) error {
	body, err := json.Marshal(message)
	if err != nil {
		return err
	}
	for pause := pollEvery; ; pause = min(2*pause, longestPause) {
		if err = s.post(ctx, id, body); err == nil {
			s.Log.Info("posted", "id", id, "changes", len(message.Data.Changes))
			return nil
		}
		s.Log.Warn("cannot post", "id", id, "error", err, "retry_in", pause.String())
		if err := sleep.For(ctx, pause); err != nil {
			return err
		}
	}
}

func (s *Sender) post(ctx context.Context, id string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, s.URL, bytes.NewReader(body))
	if err != nil {
		return err
	}
	now := time.Now()
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Webhook-Id", id)
	request.Header.Set("Webhook-Timestamp", strconv.FormatInt(now.Unix(), 10))
	request.Header.Set("Webhook-Signature", Signature(s.Secret, id, now, body))
	// A redirect could turn the post into a GET of a page that answers 200.
	noRedirects := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	answer, err := (&http.Client{Transport: s.Transport, Timeout: postTimeout, CheckRedirect: noRedirects}).Do(request)
	if withURL, failed := errors.AsType[*url.Error](err); failed {
		return withURL.Err // A webhook's URL is often a secret.
	} else if err != nil {
		return err
	}
	_, _ = io.CopyN(io.Discard, answer.Body, mostDrained) // Only its status counts.
	_ = answer.Body.Close()
	if answer.StatusCode/100 != 2 {
		return fmt.Errorf("the receiver answered %s", answer.Status)
	}
	return nil
}

package client_test

import (
	"bytes"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/sockets"
	"regioncheck/internal/protocol/calls"
)

type result = api.Result[api.Verdict]

// coordinator answers each submission, alone or on a stream, by its token.
type coordinator func(token string) result

func (c coordinator) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.URL.Path == "/v1/ready" {
		return
	}
	if r.URL.Path == calls.Path {
		c.serveStream(w, r)
		return
	}
	var submission api.Submission
	_ = json.UnmarshalRead(r.Body, &submission)
	if answer := c(submission.Token); answer.Problem != nil {
		w.WriteHeader(answer.Problem.Status)
		_ = json.MarshalWrite(w, answer.Problem)
	} else {
		_ = json.MarshalWrite(w, answer.OK)
	}
}

func (c coordinator) serveStream(w http.ResponseWriter, r *http.Request) {
	conn, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{calls.Subprotocol}})
	if err != nil {
		return
	}
	defer func() { _ = conn.CloseNow() }()
	conn.SetReadLimit(calls.MaxMessageBytes)
	for err == nil {
		var message []byte
		_, message, err = conn.Read(r.Context())
		for line := range bytes.Lines(message) {
			word, id, body, _ := calls.Parse(line)
			answer := saved("")
			if string(word) != calls.Ping {
				var submission api.Submission
				_ = json.Unmarshal(body, &submission)
				answer = c(submission.Token)
			}
			reply, value := calls.OK, any(answer.OK)
			if answer.Problem != nil {
				reply, value = calls.Problem, answer.Problem
			}
			body, _ = json.Marshal(value)
			err = conn.Write(r.Context(), websocket.MessageText, calls.Append(nil, reply, id, body))
		}
	}
}

func connect(t *testing.T, coordinators ...coordinator) *client.Client {
	t.Helper()
	config := client.Config{RootCAs: x509.NewCertPool()}
	for _, c := range coordinators {
		listener, err := sockets.Default.Listen(t.Context(), "tcp", "127.0.0.1:0")
		require.NoError(t, err)
		server := &httptest.Server{Listener: listener, Config: &http.Server{Handler: c}}
		server.StartTLS()
		t.Cleanup(server.Close)
		config.RootCAs.AddCert(server.Certificate())
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(c.Close)
	return c
}

func saved(token string) result { return result{OK: &api.Verdict{Subject: token}} }

var unavailable = result{Problem: api.RetryLater(api.CodeUnavailable, time.Millisecond, "no ledger")}

func TestEachCallGetsItsOwnAnswerFromWhicheverCoordinatorCanGiveIt(t *testing.T) {
	serving := func(prefix string) coordinator {
		return func(token string) result {
			switch {
			case strings.HasPrefix(token, prefix):
				return saved(token)
			case strings.HasPrefix(token, "2"):
				return result{Problem: api.Refuse(api.CodeBadToken, "%s", token)}
			}
			return unavailable
		}
	}
	c := connect(t, serving("0"), func(string) result { panic(http.ErrAbortHandler) }, serving("1"))
	var calls sync.WaitGroup
	for i := range 400 {
		calls.Go(func() {
			token := fmt.Sprint(i%4, " ", i)
			verdict, err := c.SubmitOnce(t.Context(), api.Submission{Token: token})
			switch i % 4 {
			case 2:
				assert.EqualError(t, err, token+" (bad_token)")
			case 3:
				assert.EqualError(t, err, unavailable.Problem.Error())
			default:
				assert.Equal(t, saved(token).OK, verdict, err)
			}
		})
	}
	calls.Wait()
}

// In real time a busy machine can make a coordinator silent, and the client then rightly tries another.
func TestWhatIsFullEverywhereIsNotTriedElsewhere(t *testing.T) {
	simtest.Test(t, testWhatIsFullEverywhereIsNotTriedElsewhere)
}

func testWhatIsFullEverywhereIsNotTriedElsewhere(t *testing.T) {
	var tries atomic.Int32
	full := func(token string) result {
		if token == "odd" {
			return result{Problem: api.RetryLater(api.CodeOverloaded, time.Second, "full here")}
		}
		tries.Add(1)
		return result{Problem: &api.Problem{Status: http.StatusServiceUnavailable, Code: api.CodeOverloaded, Everywhere: true}}
	}
	c := connect(t, full, full, full)
	var calls sync.WaitGroup
	for range 200 {
		for _, token := range []string{"even", "odd"} {
			calls.Go(func() {
				_, err := c.SubmitOnce(t.Context(), api.Submission{Token: token})
				assert.Error(t, err)
			})
		}
	}
	calls.Wait()
	assert.EqualValues(t, 200, tries.Load())
}

func TestSubmitRepeatsThroughRetryLaterButNotThroughARefusal(t *testing.T) {
	var tries atomic.Int32
	c := connect(t, func(token string) result {
		switch n := tries.Add(1); {
		case n < 3:
			return unavailable
		case n == 3:
			return saved(token)
		}
		return result{Problem: api.Refuse(api.CodeExpired, "too late")}
	})
	_, err := c.Submit(t.Context(), api.Submission{})
	require.NoError(t, err)
	_, err = c.Submit(t.Context(), api.Submission{})
	require.ErrorContains(t, err, "too late")
	assert.EqualValues(t, 4, tries.Load())
}

func TestOnlyHTTPSIsAccepted(t *testing.T) {
	for _, urls := range [][]string{nil, {"http://127.0.0.1:1"}, {"127.0.0.1:1"}} {
		_, err := client.New(client.Config{URLs: urls})
		require.Error(t, err, urls)
	}
}

func TestAStickyClientKeepsToOneCoordinatorUntilItFails(t *testing.T) {
	var failed atomic.Value
	config := client.Config{RootCAs: x509.NewCertPool(), Sticky: true}
	for _, name := range []string{"a", "b", "c"} {
		server := httptest.NewTLSServer(coordinator(func(string) result {
			if failed.Load() == name {
				return unavailable
			}
			return saved(name)
		}))
		t.Cleanup(server.Close)
		config.RootCAs.AddCert(server.Certificate())
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := client.New(config)
	require.NoError(t, err)
	defer c.Close()
	used := map[string]bool{}
	for round := range 2 {
		var verdict *api.Verdict
		for range 20 {
			verdict, err = c.SubmitOnce(t.Context(), api.Submission{})
			require.NoError(t, err)
			used[verdict.Subject] = true
		}
		assert.Len(t, used, round+1)
		failed.Store(verdict.Subject)
	}
}

func TestAsksThatTakeEveryConnectionDoNotHoldUpASubmission(t *testing.T) {
	const connections = 256
	var waiting atomic.Int32
	answer := make(chan struct{})
	server := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.HasSuffix(r.URL.Path, "/challenges") {
			waiting.Add(1)
			<-answer
			return
		}
		coordinator(saved).ServeHTTP(w, r)
	}))
	defer server.Close()
	config := client.Config{URLs: []string{server.URL}, RootCAs: x509.NewCertPool(), Unbatched: true}
	config.RootCAs.AddCert(server.Certificate())
	c, err := client.New(config)
	require.NoError(t, err)
	defer c.Close()
	var asks sync.WaitGroup
	defer asks.Wait()
	defer close(answer)
	for range connections {
		// Do waits longer than a submission, so no ask gives up its connection in time.
		asks.Go(func() { _ = c.Do(t.Context(), http.MethodPost, "/v1/challenges", nil, nil) })
	}
	require.Eventually(t, func() bool { return waiting.Load() == connections }, 10*time.Second, time.Millisecond)
	_, err = c.SubmitOnce(t.Context(), api.Submission{})
	assert.NoError(t, err)
}

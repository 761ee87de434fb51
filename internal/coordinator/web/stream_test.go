package web

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/fair"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/coordinator/queue"
	"regioncheck/internal/protocol/calls"
)

// A streamRig is a router whose services hand their calls to the test.
type streamRig struct {
	*Router
	t      *testing.T
	server *httptest.Server
	turns  *queue.Queue
	taken  chan Call
	// refused has what the service of asks was told.
	refused chan string
}

func newStreamRig(t *testing.T) *streamRig {
	t.Helper()
	r := &streamRig{Router: newRouter(t), t: t, taken: make(chan Call, 100_000), refused: make(chan string, 100)}
	refused := func(tenant string, err error, calls int) {
		r.refused <- fmt.Sprintln(tenant, ProblemOf(err).Code, calls)
	}
	take := func(batch []Call) error {
		for _, call := range batch {
			r.taken <- call
		}
		return nil
	}
	r.turns = queue.New(1, queue.AfterPendingReads)
	t.Cleanup(r.turns.Close)
	r.Calls(r.turns, func() error { return nil },
		Service{Word: calls.Ask, Path: "/ask", Scope: api.ScopeCheck, Take: take, Refused: refused}, Service{Word: calls.Submit, Path: "/submit", Take: take})
	r.server = httptest.NewUnstartedServer(r.Router)
	r.server.Listener, r.server.Config.ConnContext = Listener{r.server.Listener}, ConnContext
	r.server.StartTLS()
	t.Cleanup(r.server.Close)
	return r
}

type streamClient struct {
	*websocket.Conn
	t *testing.T
}

func (r *streamRig) dial(key string) streamClient {
	r.t.Helper()
	conn, _, err := websocket.Dial(r.t.Context(), r.server.URL+calls.Path, &websocket.DialOptions{ //nolint:bodyclose // Dial does.
		HTTPClient: r.server.Client(), HTTPHeader: http.Header{"Authorization": {"Bearer " + key}}, Subprotocols: []string{calls.Subprotocol},
	})
	require.NoError(r.t, err)
	conn.SetReadLimit(-1)
	r.t.Cleanup(func() { _ = conn.CloseNow() })
	return streamClient{conn, r.t}
}

func (c streamClient) send(message string) {
	c.t.Helper()
	require.NoError(c.t, c.Write(c.t.Context(), websocket.MessageText, []byte(message)))
}

func (c streamClient) next() (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), time.Minute)
	defer cancel()
	_, message, err := c.Read(ctx)
	return string(message), err
}

func (c streamClient) receive() string {
	c.t.Helper()
	message, err := c.next()
	require.NoError(c.t, err)
	return message
}

func reply(call Call, value any) {
	call.Answer(value, nil)
	call.Flush()
}

func TestAStreamAnswersEachCallInAnyOrder(t *testing.T) {
	r := newStreamRig(t)
	c := r.dial("a")
	c.send("ask 7 {}\nsubmit 8 {}")
	ask, submission := <-r.taken, <-r.taken
	assert.Equal(t, []string{"a", ""}, []string{ask.Tenant, submission.Tenant})
	submission.Answer("line\nbreak", nil)
	reply(ask, 1)
	assert.Equal(t, "ok 8 \"line\\nbreak\"\nok 7 1\n", c.receive())

	c.send("ping 9 {}\n")
	assert.Equal(t, "ok 9 {}\n", c.receive())
	c.send("later 10 {}\n")
	assert.Regexp(t, `^problem 10 .*"not_found"`, c.receive())
	c.send("submit 11 " + strings.Repeat(" ", api.MaxCheckBytes) + "{}")
	assert.ErrorContains(t, (<-r.taken).Decode(new(struct{})), "too_large")
}

func TestAStreamEndsAtAMessageThatIsMalformedOrTooLong(t *testing.T) {
	r := newStreamRig(t)
	for message, status := range map[string]websocket.StatusCode{
		"ask": websocket.StatusPolicyViolation, "ask -1 {}": websocket.StatusPolicyViolation,
		strings.Repeat("ping 1 {}\n", calls.MaxMessageBytes/10+1): websocket.StatusMessageTooBig,
	} {
		c := r.dial("a")
		c.send(message)
		_, err := c.next()
		assert.Equal(t, status, websocket.CloseStatus(err))
	}
}

func TestARevocationEndsAnOpenStreamsPower(t *testing.T) {
	r := newStreamRig(t)
	c := r.dial("a")
	c.send("ask 1 {}")
	open := <-r.taken
	require.NoError(t, r.catalog.Update(t.Context(), func(tx *catalog.Tx) error {
		catalog.APIKeys.Put(tx, catalog.HashSecret("a"), catalog.APIKey{Tenant: "a", Scopes: []api.Scope{api.ScopeAdmin}, Revoked: time.Now()})
		return nil
	}))
	reply(open, "a challenge")
	assert.Regexp(t, `^problem 1 .*"unauthorized"`, c.receive())

	for _, c := range []streamClient{c, r.dial("unknown")} {
		c.send("ask 2 {}\nsubmit 3 {}")
		assert.Regexp(t, `^problem 2 .*"unauthorized"`, c.receive())
		reply(<-r.taken, "a verdict")
		assert.Equal(t, "ok 3 \"a verdict\"\n", c.receive(), "a submission needs no key")
	}
}

func TestAServiceIsToldOfTheCallsThatAStreamRefuses(t *testing.T) {
	r := newStreamRig(t)
	c := r.dial("unknown")
	c.send("ask 1 {}\nask 2 {}")
	assert.Regexp(t, `^problem 1 `, c.receive())
	require.Len(t, r.refused, 1)
	assert.Equal(t, " unauthorized 2\n", <-r.refused)
}

func TestAClientThatDoesNotReadHoldsUpNobodyAndLosesNothing(t *testing.T) {
	const count = 64
	r, large := newStreamRig(t), strings.Repeat("x", 256<<10)
	slow, other := r.dial("a"), r.dial("b")
	slow.send(strings.Repeat("submit 1 {}\n", count))
	for range count {
		reply(<-r.taken, large) // Together they are more than the kernel takes.
	}
	other.send("ping 1 {}")
	assert.Equal(t, "ok 1 {}\n", other.receive())

	slow.send("ping 2 {}") // The reader may be waiting for this one already.
	time.Sleep(50 * time.Millisecond)
	slow.send("submit 3 {}")
	time.Sleep(50 * time.Millisecond)
	assert.Empty(t, r.taken, "it is not read while its answers wait")
	for range count {
		require.Equal(t, fmt.Sprintf("ok 1 %q\n", large), slow.receive())
	}
	reply(<-r.taken, 0)
}

func TestAStreamIsNotReadWhileTooManyCallsAreOpen(t *testing.T) {
	const most, perMessage, messages = maxOpenBytes / callBytes, 1000, 40
	r := newStreamRig(t)
	c := r.dial("a")
	go func() {
		for range messages {
			_ = c.Write(t.Context(), websocket.MessageText, []byte(strings.Repeat("submit 1 {}\n", perMessage)))
		}
		for err := error(nil); err == nil; {
			_, err = c.next()
		}
	}()
	require.Eventually(t, func() bool { return len(r.taken) >= most-perMessage }, time.Minute, time.Millisecond)
	time.Sleep(100 * time.Millisecond)
	assert.Less(t, len(r.taken), most+5*perMessage)
	for range messages * perMessage {
		reply(<-r.taken, 0)
	}
}

func TestWhoeverHoldsTheMostLosesAStream(t *testing.T) {
	r := newStreamRig(t)
	r.limits.transit = fair.NewPool(32 * streamBytes)
	open := func(key string) streamClient {
		c := r.dial(key)
		c.send("ask 1 {}")
		reply(<-r.taken, 0)
		c.receive()
		return c
	}
	modest, first := open("b"), open("a")
	for range 32 {
		open("a")
	}
	_, err := first.next()
	require.Error(t, err)
	require.NotErrorIs(t, err, context.DeadlineExceeded)
	modest.send("ping 2 {}")
	assert.Equal(t, "ok 2 {}\n", modest.receive())
}

func TestAStoppingRouterSaysByeAndFinishesOpenCalls(t *testing.T) {
	r := newStreamRig(t)
	c := r.dial("a")
	c.send("submit 1 {}")
	open := <-r.taken
	var ended atomic.Bool
	go func() {
		r.EndStreams()
		ended.Store(true)
	}()
	assert.Equal(t, "bye 0 {}\n", c.receive())
	assert.False(t, ended.Load())
	reply(open, 5)
	assert.Equal(t, "ok 1 5\n", c.receive())
	require.Eventually(t, ended.Load, time.Minute, time.Millisecond, "a client that stays is cut off")
}

func TestARequestThatLostItsUpgradeIsToldWhy(t *testing.T) {
	r := newStreamRig(t)
	answer := httptest.NewRecorder()
	r.ServeHTTP(answer, request(t.Context(), "a", "GET "+calls.Path, nil))
	assert.Equal(t, http.StatusBadRequest, answer.Code)
	assert.Contains(t, answer.Body.String(), "proxy")
}

func TestAStreamOutlastsTheEvictionOfOthers(t *testing.T) {
	const room = 32 * streamBytes
	r := newStreamRig(t)
	r.limits.transit = fair.NewPool(room)
	c := r.dial("a")
	c.send("ask 1 {}") // It now counts as its tenant's, in the small pool.
	reply(<-r.taken, 0)
	c.receive()
	for range 2 { // The second evicts the first, which is slow to let go.
		require.True(t, r.limits.transit.Hold("greedy", func() {}).Grow(room*2/3))
	}
	for range 3 {
		c.send("ping 1 {}")
		assert.Equal(t, "ok 1 {}\n", c.receive())
	}
}

func TestAnswersThatAreNotReadAreChargedToTheirStream(t *testing.T) {
	const room = 32 * streamBytes
	r := newStreamRig(t)
	r.limits.transit = fair.NewPool(room)
	var evicted atomic.Bool
	require.True(t, r.limits.transit.Hold("other", func() { evicted.Store(true) }).Grow(room/2))
	c := r.dial("a")
	c.send("ask 1 {}")
	reply(<-r.taken, strings.Repeat("x", 8*room)) // It is more than the kernel takes.
	c.send("ping 2 {}")
	require.Eventually(t, evicted.Load, 5*time.Second, time.Millisecond, "the pool is full")
}

func TestALateRefusalHoldsUpNoOtherCall(t *testing.T) {
	r := newStreamRig(t)
	c := r.dial("a")
	c.send("submit 1 {}\nsubmit 2 {}\nsubmit 3 {}")
	(<-r.taken).RefuseLate(Unavailable("first"), time.Second)
	(<-r.taken).RefuseLate(Unavailable("second"), time.Second)
	reply(<-r.taken, 0)
	assert.Equal(t, "ok 3 0\n", c.receive())
	assert.Regexp(t, `^problem 1 .*"first".*\nproblem 2 .*"second"`, c.receive())
}

func TestAMessageOfManyCallsIsChargedBeforeItIsAnswered(t *testing.T) {
	const room = 32 * streamBytes
	r := newStreamRig(t)
	r.limits.transit = fair.NewPool(room)
	var evicted atomic.Bool
	require.True(t, r.limits.transit.Hold("other", func() { evicted.Store(true) }).Grow(room/2))
	c := r.dial("a")
	c.send("ask 1 {}")
	reply(<-r.taken, 0)
	c.receive()
	c.send(strings.Repeat("ping 2 {}\n", room/2/callBytes))
	c.receive()
	assert.True(t, evicted.Load(), "the pool is full")
}

func TestAStreamThatHasEndedHoldsNoRefusalBack(t *testing.T) {
	r := newStreamRig(t)
	c := r.dial("a")
	c.send("submit 1 {}")
	(<-r.taken).RefuseLate(Unavailable("late"), time.Hour)
	require.NoError(t, c.CloseNow())
	var ended atomic.Bool
	go func() {
		r.EndStreams()
		ended.Store(true)
	}()
	require.Eventually(t, ended.Load, 20*time.Second, time.Millisecond)
}

func TestAStreamIsHeardInTurnsAndOnceTheyHaveEnded(t *testing.T) {
	r := newStreamRig(t)
	others := queue.NewLine(r.turns, 1, func([]int) {})
	client := r.dial("")
	for round := range 3 {
		for i := range 50 {
			others.Add(make([]int, 200)...)
			client.send(fmt.Sprintf("submit %d {\"token\":%q}\n", i+1, strings.Repeat("x", i%10/9*3*socketBytes/2)))
			require.EqualValues(t, i+1, (<-r.taken).id)
		}
		time.Sleep(200 * time.Millisecond)
		client.send(fmt.Sprintf("ping %d {}\n", round+1))
		answer, err := client.next()
		require.NoError(t, err)
		require.Equal(t, fmt.Sprintf("ok %d {}\n", round+1), answer)
	}
}

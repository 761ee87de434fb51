package ledger

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"regioncheck/internal/base/meter"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/rpc"
)

const (
	// SaveLife is how long Submit may send a save. What a verdict was judged by is no longer fresh after that.
	SaveLife = 5 * time.Second
	// leastPatience is how long a request is awaited, however little life its saves have left. Behind a long backlog every
	// request is near its end. To give them up would open the window while they are still on the link, and nothing would be answered.
	leastPatience = 2 * time.Second
	// replyPatience is how long a request is awaited once it is on a connection that lasts. To send its saves again
	// would only put them on a full link twice.
	replyPatience = 10 * time.Second
	// requestBytes is the size at which another request is started.
	requestBytes = 16 << 10
	// The mean size is of about meanOf saves.
	meanOf = 32
)

// A batch is the proposals of one call.
type batch struct {
	proposals []Proposal
	results   []Result
	ended     func(indexes []int, results []Result)
	awaited   func(int) time.Time // may be nil
	came      time.Time
	until     time.Time
}

// A save is one proposal of a batch.
type save struct {
	*batch
	index int
	// tried is set if an earlier request, whose answer never came, may have saved it.
	tried bool
}

// An UnansweredError is that of a save which was sent and then given up. The ledger may have committed it, or may yet.
type UnansweredError struct{ Err error }

func (e UnansweredError) Error() string { return e.Err.Error() }
func (e UnansweredError) Unwrap() error { return e.Err }

// Load is the reading of the saves since it was last called. Their wait includes the way to the ledger and back.
func (c *Client) Load() meter.Reading {
	r := c.admitted.Read(time.Now())
	r.Backlog = c.outbox.backlog()
	c.outbox.mu.Lock()
	defer c.outbox.mu.Unlock()
	r.Dummies, c.outbox.dummies = c.outbox.dummies, 0
	return r
}

// Submit is Save for several proposals, without waiting. They are sent at once, with whatever else is waiting. It calls
// done once, on another goroutine, with a result for each. Done must not block, and the proposals must not change until then.
func (c *Client) Submit(proposals []Proposal, done func([]Result)) {
	c.submit(proposals, time.Now().Add(SaveLife), nil, whenAllEnd(done))
}

// SubmitAwaited is Submit for callers that come and go. Awaited says until when somebody waits for the proposal at an index, and
// must not block. A backlog serves those first whose callers will get the answer, and gives up those whose callers are gone.
// So ended is called for each part that has ended, perhaps for several at once. It may read only the results at those indexes.
func (c *Client) SubmitAwaited(proposals []Proposal, awaited func(int) time.Time, ended func(indexes []int, results []Result)) {
	c.submit(proposals, time.Now().Add(SaveLife), awaited, ended)
}

func whenAllEnd(done func([]Result)) func([]int, []Result) {
	var count atomic.Int64
	return func(indexes []int, results []Result) {
		if count.Add(int64(len(indexes))) == int64(len(results)) {
			done(results)
		}
	}
}

// Save keeps the proposal if its challenge has no verdict, and returns the
// challenge's verdict, whoever proposed it. ErrExpired means that the challenge gets no
// verdict from now on. One that it has in a pack is for Find, so that no batch waits for the archive.
func (c *Client) Save(ctx context.Context, p Proposal) (Saved, error) {
	r := c.SaveAll(ctx, []Proposal{p})[0]
	return r.Saved, r.Err
}

// SaveAll is Submit for a caller that waits. It tries until the context's deadline, or for SaveLife if that has none.
func (c *Client) SaveAll(ctx context.Context, proposals []Proposal) []Result {
	until, bounded := ctx.Deadline()
	if !bounded {
		until = time.Now().Add(SaveLife)
	}
	done := make(chan []Result, 1)
	if ctx.Err() == nil {
		c.submit(slices.Clone(proposals), until, nil, whenAllEnd(func(results []Result) { done <- results }))
	}
	select {
	case results := <-done:
		return results
	case <-ctx.Done():
		return slices.Repeat([]Result{{Err: c.gaveUp(ctx)}}, len(proposals))
	}
}

func (c *Client) submit(proposals []Proposal, until time.Time, awaited func(int) time.Time, ended func([]int, []Result)) {
	b := &batch{proposals: proposals, results: make([]Result, len(proposals)), ended: ended, awaited: awaited, came: time.Now(), until: until}
	nowMs := c.NowMs()
	c.outbox.mu.Lock()
	defer c.outbox.mu.Unlock()
	var invalid []int
	for i := range proposals {
		if b.results[i].Err = proposals[i].Check(); b.results[i].Err == nil {
			c.outbox.add(save{batch: b, index: i}, nowMs)
		} else {
			invalid = append(invalid, i)
		}
	}
	if len(invalid) > 0 || len(proposals) == 0 {
		go c.end(b, invalid)
	}
	if valid := len(proposals) - len(invalid); valid > 0 {
		for _, m := range c.meters() {
			m.Enter(b.came, valid)
		}
		c.startSender()
	}
}

// startSender has the waiting saves sent, or sifted until the window has room. It needs the outbox's lock.
func (c *Client) startSender() {
	switch o := &c.outbox; {
	case o.waiting.Len() == 0:
	case o.window.Room() > 0 && !o.starting:
		o.starting = true
		go c.send()
	case o.window.Room() <= 0 && !o.sifting:
		o.sifting = true
		go c.keepSifting()
	}
}

// nextRequest takes the saves whose turn it is from the outbox, and says when to give them up. If their life is over, there is no request.
func (c *Client) nextRequest() (saves []save, request []byte, until time.Time) {
	o := &c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.waiting.Len() == 0 { // A sift has ended them.
		o.starting = false
		return nil, nil, until
	}
	now, size := time.Now(), 0
	until = o.waiting.Peek().until
	alive, most := now.Before(until), min(max(o.window.Room(), 1), requestBytes)
	for o.waiting.Len() > 0 && size < most && now.Before(o.waiting.Peek().until) == alive {
		s := o.waiting.Pop()
		p := &s.proposals[s.index]
		saves = append(saves, s)
		size += len(p.Body) + len(p.Tenant) + len(p.Subject) + 2*len(p.ID) + 16
		if s.until.Before(until) {
			until = s.until
		}
	}
	if alive {
		request, until = make([]byte, 0, size), now.Add(max(until.Sub(now), leastPatience))
		for _, s := range saves {
			request = rpc.AppendSave(request, &s.proposals[s.index])
		}
		o.saveBytes = (meanOf*cmp.Or(o.saveBytes, len(request)/len(saves)) + len(request) + meanOf/2) / (meanOf + len(saves))
	}
	o.starting = false
	o.window.Take(len(request))
	c.startSender()
	return saves, request, until
}

// send makes one request, and passes on its results. Saves that must be sent again go back to the outbox.
func (c *Client) send() {
	saves, request, until := c.nextRequest()
	if len(saves) == 0 {
		return
	}
	ctx, cancel := context.WithDeadline(context.Background(), until)
	defer cancel()
	// Admission goes by the least wait. So a request is metered from any save that it has overtaken, or it would hide their queue.
	came := c.outbox.oldest(saves[len(saves)-1].came)
	began := time.Now()
	reply, sent, err := c.try(ctx, rpc.KindSave, request)
	var results []Result
	if err == nil {
		results, err = rpc.DecodeResults(reply, len(saves))
	}
	if err != nil {
		if sent {
			noteTried(saves)
		}
		c.putBack(saves, len(request), err)
		return
	}
	mark := c.memory.latest() // which is at or past that of the reply
	now, firsts := time.Now(), 0
	for _, r := range results {
		if r.Saved.First {
			firsts++
		}
	}
	c.savedBytes.Add(uint64(len(request)))
	for _, m := range c.meters() { // A repeat overtakes the log's queue, so it says nothing of that or of the capacity.
		m.Leave(now, firsts, now.Sub(came))
		m.Drop(len(saves) - firsts)
	}
	c.outbox.mu.Lock()
	c.outbox.window.Answer(began, now, len(request), len(request)*firsts/len(saves))
	c.startSender()
	c.outbox.mu.Unlock()
	// The wait for this coordinator's own disk comes only now, so that admission does not take it for the ledger's.
	keeping, cancel := context.WithTimeout(context.Background(), max(time.Until(until), leastPatience))
	defer cancel()
	if err := c.keep(keeping, mark); err != nil {
		noteTried(saves)
		results = slices.Repeat([]Result{{Err: err}}, len(saves))
	}
	c.noteKept(saves, results)
	for i, s := range saves {
		results[i].Sent = began
		s.setResult(results[i])
	}
	c.finish(saves)
}

func noteTried(saves []save) {
	for i := range saves {
		saves[i].tried = true
	}
}

// putBack ends a request that failed. Its deadline was that of its oldest save, so the others may have time left.
func (c *Client) putBack(saves []save, bytes int, err error) {
	var ended []save
	again := map[string][]save{}
	for _, s := range saves {
		if errors.Is(err, rpc.ErrElsewhere) || errors.Is(err, context.DeadlineExceeded) && time.Now().Before(s.until) {
			tenant := s.proposals[s.index].Tenant
			again[tenant] = append(again[tenant], s)
		} else {
			ended = append(ended, s)
		}
	}
	c.giveUp(ended, err)
	o := &c.outbox
	o.mu.Lock()
	defer o.mu.Unlock()
	if bytes > 0 {
		o.window.Drop(bytes)
	}
	for tenant, saves := range again {
		o.waiting.Return(tenant, saves...)
	}
	c.startSender()
}

func (c *Client) meters() [2]*meter.Meter { return [...]*meter.Meter{&c.admitted, &c.reported} }

func (s save) setResult(r Result) {
	p := &s.proposals[s.index]
	if s.tried && (errors.Is(r.Err, context.DeadlineExceeded) || errors.Is(r.Err, entry.ErrMarkNotKept)) {
		r.Err = UnansweredError{r.Err}
	}
	r.Complete(p.Body)
	if r.Saved.First || s.tried && r.Err == nil && bytes.Equal(r.Saved.Body, p.Body) {
		r.Saved.First, r.Saved.ID, r.Saved.Tenant, r.Saved.Body = true, p.ID, p.Tenant, p.Body
	}
	s.results[s.index] = r
}

// finish passes on the results that saves have been given. None waits for the rest of its batch, which a backlog may hold back.
func (c *Client) finish(saves []save) {
	parts := map[*batch][]int{}
	for _, s := range saves {
		parts[s.batch] = append(parts[s.batch], s.index)
	}
	for b, indexes := range parts {
		c.end(b, indexes)
	}
}

func (c *Client) end(b *batch, indexes []int) {
	c.outbox.count(indexes, b.results)
	b.ended(indexes, b.results)
}

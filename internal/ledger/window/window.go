// Package window says how many bytes of saves a client may have unanswered. It keeps a backlog, such as that of a
// pause, from reaching the ledger's links all at once, where heartbeats would wait behind it. It follows the round trip
// wherever that goes, so a longer route costs no throughput. Ending a lasting queue is the job of admission.
package window

import "time"

const (
	// slack is how much a burst may add to a short round trip. It is far less than the silence that starts an election.
	slack = 40 * time.Millisecond
	// Every window has least bytes, and up to extra more: what was lately saved in extraSpan. A new leader gets that
	// much from every coordinator at once, so on a thin link more would hold its heartbeats up.
	least, extra = 16 << 10, 48 << 10
	extraSpan    = 100 * time.Millisecond
	// kept is how much of the rate is remembered from one round to the next.
	kept = 0.9
)

// A Window holds what the ledger has lately answered in one round trip and the slack. While the round trip is not
// growing, the links have room, and it holds half a round trip more. The zero value is ready.
type Window struct {
	open, size int     // bytes
	rate       float64 // bytes a second

	// A round ends when a request that was sent during it is answered, and lasts at least the slack. So its fastest
	// answer shows the route, even if the round began with a pause.
	began                  time.Time
	answers, saved         int
	fastest, before, total time.Duration
}

// Room is how many more bytes may be sent. One save may overdraw it.
func (w *Window) Room() int {
	return least + min(int(w.rate*extraSpan.Seconds()), extra) + w.size - w.open
}

// Take counts a request that is sent.
func (w *Window) Take(bytes int) { w.open += bytes }

// Drop ends a request that got no answer. The window starts small again, so that a new leader gets no burst.
func (w *Window) Drop(bytes int) { w.open, w.size = w.open-bytes, 0 }

// Answer ends a request, of which so many bytes were saved. The rest were repeats, which cost the ledger far less.
func (w *Window) Answer(sent, now time.Time, bytes, saved int) {
	took := now.Sub(sent)
	if w.began.IsZero() {
		w.began = sent
	}
	if w.answers == 0 || took < w.fastest {
		w.fastest = took
	}
	w.open, w.answers, w.saved, w.total = w.open-bytes, w.answers+1, w.saved+saved, w.total+took
	round := now.Sub(w.began)
	if round < slack || sent.Before(w.began) {
		return
	}
	span := min(w.total/time.Duration(w.answers), w.fastest+slack) + slack
	if (w.fastest - w.before).Abs() < slack/4 {
		span += w.fastest
	}
	rate := max(kept*w.rate, float64(w.saved)/round.Seconds())
	*w = Window{open: w.open, size: int(rate * span.Seconds()), rate: rate, began: now, before: w.fastest}
}

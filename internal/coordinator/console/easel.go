package console

import (
	"context"
	"net/http"
	"time"

	"regioncheck/api"
	"regioncheck/internal/base/sleep"
	"regioncheck/internal/coordinator/web"
)

const (
	// Drawing gets one part in drawingShare of one core, and can save up drawingBurst of it.
	drawingShare = 10
	drawingBurst = time.Second / 2
	// patience is how long a picture waits for the ledger and for its turn.
	patience = 5 * time.Second
)

// easel keeps drawing from taking the processor from checks, however many pages are open.
type easel struct {
	// turn holds the time until which earlier pictures are paid for. Whoever takes it may draw.
	turn chan time.Time
}

func newEasel() *easel {
	e := &easel{turn: make(chan time.Time, 1)}
	e.turn <- time.Time{}
	return e
}

// A painter does the costly part of a picture.
type painter func() ([]byte, error)

// route returns a route that fetches what it needs at once, and paints in its turn.
func (e *easel) route(fetch func(context.Context, *web.Request) (painter, error)) func(http.ResponseWriter, *web.Request) error {
	return func(w http.ResponseWriter, r *web.Request) error {
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		defer cancel()
		paint, err := fetch(ctx, r)
		if err != nil {
			return err
		}
		svg, err := e.inTurn(ctx, paint)
		if err == nil {
			send(w, contentTypes[".svg"], svg)
		}
		return err
	}
}

func (e *easel) inTurn(ctx context.Context, paint painter) ([]byte, error) {
	busy := api.RetryLater(api.CodeOverloaded, time.Second, "this coordinator is drawing too many pictures, and checks come first")
	var paidUntil time.Time
	select {
	case paidUntil = <-e.turn:
		defer func() { e.turn <- paidUntil }()
	case <-ctx.Done():
		return nil, busy
	}
	if sleep.Until(ctx, paidUntil.Add(-drawingShare*drawingBurst)) != nil {
		return nil, busy
	}
	began := time.Now()
	if paidUntil.Before(began) {
		paidUntil = began
	}
	svg, err := paint()
	paidUntil = paidUntil.Add(drawingShare * time.Since(began))
	return svg, err
}

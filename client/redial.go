package client

import (
	"context"
	"time"
)

// redialEvery bounds how late a healed network is noticed. TCP's own tries come up to 16 s apart.
const redialEvery = 2 * time.Second

// redial dials, and while that hangs it makes short dials beside it. Only the first dial's failure counts.
func redial[Conn any](ctx context.Context, hangUp func(Conn) error, dial func(context.Context) (Conn, error)) (none Conn, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	conns, failed := make(chan Conn), make(chan error, 1)
	try := func(limited context.Context) error {
		conn, err := dial(limited)
		if err != nil {
			return err
		}
		select {
		case conns <- conn:
		case <-ctx.Done():
			_ = hangUp(conn) // nobody wants it any more
		}
		return ctx.Err()
	}
	go func() {
		if err := try(ctx); err != nil {
			failed <- err
		}
	}()
	for ticks := time.Tick(redialEvery); ; {
		select {
		case conn := <-conns:
			return conn, nil
		case err := <-failed:
			return none, err
		case <-ticks:
			go func() {
				// It goes without the call's trace, which would put off the deadline of a call that has found another connection.
				limited, stop := context.WithTimeout(context.Background(), redialEvery)
				defer stop()
				defer context.AfterFunc(ctx, stop)()
				_ = try(limited)
			}()
		}
	}
}

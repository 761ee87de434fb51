package catalog

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"golang.org/x/time/rate"

	"regioncheck/api"
	"regioncheck/internal/ledger/entry"
)

// redos are kept by the Redo's name, and then in the order of the changes. Only a recovery writes them.
var redos = NewKind[redo](redoKind).Unlisted()

const redoKind = "redo"

type redo struct {
	What  string         `json:"what"`
	Value jsontext.Value `json:"value"`
}

const (
	redoPause   = time.Second
	redoTimeout = time.Minute
)

// A Redo names a type that says what a change means, such as "this key is revoked". A copy of the change's writes is not
// enough when other changes write the same entries, because a list can arrive after those.
// A ledger that has lost the change puts the value in its catalog, where it stays until a coordinator has acted on it.
type Redo[T any] string

// List adds a value to the replicas' lists. They are kept for ever, so it must name no subject.
func (r Redo[T]) List(tx *Tx, value T, format string, args ...any) {
	what := fmt.Sprintf(format, args...)
	tx.Describe("%s", what)
	encoded, err := json.Marshal(value)
	tx.err = errors.Join(tx.err, err)
	id := fmt.Sprintf("%s/%020d/%s", r, tx.snapshot.rev, rand.Text())
	tx.toList.writes = append(tx.toList.writes, entry.Write{Key: redos.key(id), Value: tx.encode(redo{what, encoded})})
}

// Wrote reports whether a key in the lists is that of one of its values.
func (r Redo[T]) Wrote(key string) bool { return strings.HasPrefix(key, redos.key(string(r)+"/")) }

// Waiting returns the values that a recovery has left, in order. An act that follows them all passes through none that was undone.
// The caller must not change them.
func (r Redo[T]) Waiting(s *Snapshot) (values []T) {
	if decoded, known := s.waiting.Load(r); known {
		return decoded.([]T)
	}
	for _, found := range redos.All(s, string(r)+"/") {
		var value T
		if json.Unmarshal(found.Value, &value) == nil { // Run reports one that cannot be read.
			values = append(values, value)
		}
	}
	s.waiting.Store(r, values)
	return values
}

// UnfinishedError is what an act returns when the rest is up to the operator. Its writes are saved, and it is tried again.
type UnfinishedError string

func (u UnfinishedError) Error() string { return string(u) }

// Run acts on each value that a recovery has left, in order. act must change nothing if the change has been made already.
// A value that is refused or unfinished stays, and does not hold up the next.
func (r Redo[T]) Run(ctx context.Context, c *Catalog, act func(*Tx, T) error) (left error) {
	for id, found := range redos.All(c.Snapshot(), string(r)+"/") {
		var value T
		var unfinished UnfinishedError
		err := json.Unmarshal(found.Value, &value)
		if err == nil {
			err = c.Update(ctx, func(tx *Tx) error {
				unfinished = ""
				if _, waiting := redos.Read(tx, id); !waiting {
					return nil
				}
				err := act(tx, value)
				if err == nil {
					redos.Delete(tx, id)
				} else if errors.As(err, &unfinished) {
					return nil
				}
				return err
			})
		}
		if err == nil && unfinished != "" {
			left = errors.Join(left, fmt.Errorf("%s: %w", found.What, unfinished))
		} else if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.CodeConflict {
			left = errors.Join(left, fmt.Errorf("%s: %w", found.What, err))
		} else if err != nil {
			return errors.Join(left, fmt.Errorf("%s: %w", found.What, err))
		}
	}
	return left
}

// ToRedo describes the changes that a recovery has lost, and that have yet to be made again.
func (s *Snapshot) ToRedo() (changes []string) {
	for _, r := range redos.All(s, "") {
		changes = append(changes, r.What)
	}
	return changes
}

// KeepRedoing calls each of runs whenever a recovery has left something to do, until ctx ends.
func (c *Catalog) KeepRedoing(ctx context.Context, log *slog.Logger, runs ...func(context.Context) error) {
	complain := rate.Sometimes{Interval: time.Minute}
	for ctx.Err() == nil {
		snapshot := c.Snapshot()
		var again <-chan time.Time
		if snapshot.rows(redos.name).Len() > 0 {
			var err error
			for _, run := range runs {
				attempt, cancel := context.WithTimeout(ctx, redoTimeout)
				err = errors.Join(err, run(attempt))
				cancel()
			}
			if again = time.After(redoPause); err != nil && ctx.Err() == nil {
				complain.Do(func() { log.Error("cannot yet make again a change that a recovery had lost", "error", err) })
			}
		}
		select {
		case <-snapshot.Superseded():
		case <-again:
		case <-ctx.Done():
		}
	}
}

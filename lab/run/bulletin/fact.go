package bulletin

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"

	"github.com/klauspost/compress/s2"
)

// A Fact is one thing that hosts tell each other on the board.
type Fact[T any] string

// envelope carries a fact, or why there is none.
type envelope[T any] struct {
	Value   T
	Failure string
}

// Of is the fact about one subject, such as a host.
func (f Fact[T]) Of(subject any) Fact[T] { return Fact[T](fmt.Sprint(f, " ", subject)) }

// Post tells the other hosts a value, or that failure kept this one from it. It returns failure too.
func (f Fact[T]) Post(ctx context.Context, board Board, value T, failure error) error {
	packed, err := Pack(value, failure)
	if err == nil {
		err = board.Post(ctx, string(f), packed)
	}
	return errors.Join(failure, err)
}

// Await returns the value, or the failure, once it has been posted.
func (f Fact[T]) Await(ctx context.Context, board Board) (none T, _ error) {
	packed, err := board.Await(ctx, string(f))
	if err != nil {
		return none, fmt.Errorf("waiting for %q: %w", string(f), err)
	}
	return Unpack[T](packed)
}

// Pack encodes what Post posts.
func Pack[T any](value T, failure error) ([]byte, error) {
	e := envelope[T]{Value: value}
	if failure != nil {
		e.Failure = failure.Error()
	}
	var plain bytes.Buffer
	err := gob.NewEncoder(&plain).Encode(&e)
	return s2.Encode(nil, plain.Bytes()), err
}

// Unpack undoes Pack.
func Unpack[T any](packed []byte) (T, error) {
	var e envelope[T]
	plain, err := s2.Decode(nil, packed)
	if err == nil {
		err = gob.NewDecoder(bytes.NewReader(plain)).Decode(&e)
	}
	if err == nil && e.Failure != "" {
		err = errors.New(e.Failure)
	}
	return e.Value, err
}

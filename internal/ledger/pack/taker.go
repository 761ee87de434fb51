package pack

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"regioncheck/internal/ledger/entry"
)

// A Taker says which log an operator has given a turn of the claim to. The claim names only a history, which a clone shares, and
// the first holder of the turn is written later, by a leader. So the taker is put before the claim, and stands in for that holder.
//
// It is the name of an empty object, so that no slow writer of an earlier turn can replace it. Release 0.8.0 ignores it.
type Taker struct {
	Turn  uint64
	Epoch uint64
	// Mark is the last command that the leader had applied. It is zero if the leader had applied none since it started.
	Mark entry.Mark
}

const (
	takerPrefix = "taker-"
	// takerFormat starts with its version.
	takerFormat = takerPrefix + "1-%020d-%020d-%020d-%020d-%020d"
)

func (t Taker) name() string {
	return fmt.Sprintf(takerFormat, t.Turn, t.Epoch, t.Mark.Term, t.Mark.Index, t.Mark.TimeMs)
}

// ReadTakers returns the archive's takers, in the order of their turns.
func ReadTakers(ctx context.Context, a Archive) ([]Taker, error) {
	names, err := a.List(ctx, takerPrefix)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	slices.Sort(names)
	takers := make([]Taker, len(names))
	for i, name := range names {
		t := &takers[i]
		if _, err := fmt.Sscanf(name, takerFormat, &t.Turn, &t.Epoch, &t.Mark.Term, &t.Mark.Index, &t.Mark.TimeMs); err != nil || t.name() != name {
			return nil, fmt.Errorf("the archive's object %q is not one that this version can read", name)
		}
	}
	return takers, nil
}

// TakerOf returns the taker of a turn, or the zero value. If two commands raced for the turn, it returns the same one to everybody.
func TakerOf(ctx context.Context, a Archive, turn uint64) (Taker, error) {
	takers, err := ReadTakers(ctx, a)
	if i := slices.IndexFunc(takers, func(t Taker) bool { return t.Turn == turn }); i >= 0 {
		return takers[i], nil
	}
	return Taker{}, err
}

// Put adds the taker.
func (t Taker) Put(ctx context.Context, a Archive) error {
	if err := a.Put(ctx, t.name(), strings.NewReader(""), 0); err != nil {
		return fmt.Errorf("put %s in the archive: %w", t.name(), err)
	}
	return nil
}

// Delete is for a taker whose turn is over.
func (t Taker) Delete(ctx context.Context, a Archive) error { return a.Delete(ctx, t.name()) }

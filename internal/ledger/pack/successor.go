package pack

import (
	"context"
	"fmt"
	"slices"

	"regioncheck/internal/protocol/redaction"
)

// A pack's name does not show which verdicts are redacted. So a copy may have been purged by another ledger, such as a clone.

// ErrUnexplained is an ErrAltered.
var ErrUnexplained = fmt.Errorf("%w: it has a verdict redacted that this ledger has not erased", ErrAltered)

func isRedacted(v Verdict) bool { return redaction.Is(v.Body) }

// CheckSuccessor returns nil if the archive's copy of a pack can take the place of its file.
func (f Folder) CheckSuccessor(ctx context.Context, info *Info) error {
	return f.UseArchived(ctx, info, func(object *Reader) error { return f.checkAgainstFile(ctx, info, object) })
}

// checkAgainstFile checks the object by itself if the file cannot be opened.
func (f Folder) checkAgainstFile(ctx context.Context, info *Info, object *Reader) (err error) {
	var same bool
	_ = f.useFile(ctx, f.Path(info), info, func(file *Reader) error {
		// The file was checked when it was saved, and comparing costs far less.
		if same, err = object.sameAs(file); !same && err == nil {
			err = f.requireAllKept(ctx, object, file)
		}
		return nil
	})
	if same || err != nil {
		return err
	}
	return object.Check(ctx)
}

// requireAllKept fails if the object lacks a verdict that the file has whole, and that no removal covers.
func (f Folder) requireAllKept(ctx context.Context, object, file *Reader) error {
	return object.EachBlock(ctx, func(block int, verdicts []Verdict) error {
		if !slices.ContainsFunc(verdicts, isRedacted) || file.dropped(block) {
			return nil
		}
		own, err := file.Read(block)
		for i, v := range own {
			if isRedacted(verdicts[i]) && !isRedacted(v) && (f.Removals == nil || !f.Removals.Cover(v)) {
				return ErrUnexplained
			}
		}
		if Lost(err) {
			return nil
		}
		return err
	})
}

package pack

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"io"
	"slices"
	"strings"
)

// Salvage purges the file of a pack that no snapshot names, and that may be damaged. If it may hold removed data, it returns what
// is to replace it: the same pack without that data, and without the parts that are damaged. That is empty if nothing is left.
func (p Purge) Salvage(ctx context.Context, name string, content io.ReaderAt, size int64) (purged []byte, stale bool, err error) {
	var info Info
	sum, _ := hex.DecodeString(strings.TrimSuffix(name, ".pack")) // No directory fits any other name.
	copy(info.Sum[:], sum)
	r, err := openUntil(ctx, content, size, &info, nil)
	if errors.Is(err, ErrAltered) {
		return nil, true, nil
	} else if err != nil {
		return nil, false, err
	}
	if !slices.ContainsFunc(r.blocks, func(b Block) bool { return !p.Expired(b.Span) }) {
		return nil, true, nil
	}
	if stale, err = p.Stale(r); !stale && !errors.Is(err, ErrAltered) {
		return nil, false, err
	}
	var b bytes.Buffer
	r.salvaging = true
	err = p.rewrite(ctx, r, &b)
	return b.Bytes(), true, err
}

// fatal reports whether an error from reading a part ends a rewrite. Otherwise a part that is damaged is left empty.
func (r *Reader) fatal(err error) bool {
	return err != nil && (!r.salvaging || !errors.Is(err, ErrAltered))
}

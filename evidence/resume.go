package evidence

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
)

// resume opens an export for appending, just after its last whole verdict, and returns that
// verdict's sequence number. It leaves alone a file that is anything but an earlier try at the same export,
// and gives first that file's start, which is earlier if verdicts after the one asked for have expired since.
func resume(path string, first *start, asked uint64, inLog func(place) error) (*os.File, uint64, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, 0, err
	}
	at, err := rewind(file, first, asked, inLog)
	if err != nil {
		return nil, at, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return file, at, nil
}

func rewind(file *os.File, first *start, asked uint64, inLog func(place) error) (uint64, error) {
	at := first.After
	opening, err := bufio.NewReader(file).ReadSlice('\n')
	if len(opening) == 0 && errors.Is(err, io.EOF) {
		return at, writeLine(file, line{Start: first})
	}
	l, parseErr := parseLine(opening)
	if err != nil || parseErr != nil || l.Start == nil || !l.Start.sameExport(first, asked) {
		return at, errors.New("the file is not an export of this tenant with these options: name another")
	}
	*first, at = *l.Start, l.Start.After
	verdict, keep, err := lastVerdict(file, int64(len(opening)))
	if err != nil {
		return at, err
	}
	if verdict != nil {
		if err := inLog(place{verdict.Seq, verdict.Chain}); err != nil {
			return at, err
		}
		at = verdict.Seq
	}
	if err := file.Truncate(keep); err != nil {
		return at, err
	}
	_, err = file.Seek(keep, io.SeekStart)
	return at, err
}

func (s *start) sameExport(other *start, asked uint64) bool {
	samePlace := s.After == other.After && s.Chain == other.Chain
	if other.Expired && s.After < other.After {
		samePlace = s.After == asked || s.Expired && s.After > asked
	}
	return s.Tenant == other.Tenant && samePlace && s.Challenge == other.Challenge && s.Extract == nil
}

// lastVerdict returns the last whole verdict after the offset from, and the offset at which its
// line ends. With none it returns nil and from. It reads only as much of the tail as it needs.
func lastVerdict(file *os.File, from int64) (*entry, int64, error) {
	size, err := file.Seek(0, io.SeekEnd)
	if err != nil {
		return nil, 0, err
	}
	for window := int64(1 << 20); ; window *= 4 {
		offset := max(size-window, from)
		tail := make([]byte, size-offset)
		if _, err := file.ReadAt(tail, offset); err != nil {
			return nil, 0, err
		}
		ends := size
		for _, text := range slices.Backward(slices.Collect(bytes.Lines(tail))) {
			if l, err := parseLine(text); err == nil && l.Verdict != nil && bytes.HasSuffix(text, []byte("\n")) {
				return l.Verdict, ends, nil
			}
			ends -= int64(len(text))
		}
		if offset == from {
			return nil, from, nil
		}
	}
}

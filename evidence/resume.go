package evidence

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"slices"

	"regioncheck/api"
	"regioncheck/internal/base/filelock"
)

// An exportFile is an export that one run has open, and locked against others.
type exportFile struct {
	*os.File
	// to takes the new lines. It is the file itself, or an addition if the file is whole.
	to *os.File
	// earlier is how the file ended before this run.
	earlier tail
	// addedEarlier is how much of the addition is from earlier runs.
	addedEarlier int64
}

// openExport also finishes an earlier run that was stopped while it was joining its addition to the file.
func openExport(path string) (*exportFile, error) {
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	f := &exportFile{File: file, to: file}
	if err = filelock.Try(file); err != nil {
		err = fmt.Errorf("cannot lock it, so another export may be writing it: %w", err)
	} else if err = f.join(); errors.Is(err, fs.ErrNotExist) {
		return f, nil
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", path, err), file.Close())
	}
	return f, nil
}

// resume makes ready to write just after the last whole verdict, and returns that verdict's place.
// It leaves alone a file that is anything but an earlier try at the same export, and gives first that
// file's start, which is earlier if verdicts after the one asked for have expired since.
func (f *exportFile) resume(first *start, asked uint64, inLog func(place) error) (place, error) {
	opening, err := firstLine(f.File)
	if len(opening) == 0 && errors.Is(err, io.EOF) {
		return place{first.After, first.Chain}, writeLine(f, line{Start: first})
	}
	l, parseErr := parseLine(opening)
	if err != nil || parseErr != nil || l.Start == nil || !l.Start.sameExport(first, asked) {
		return place{}, errors.New("the file is not an export of this tenant with these options: name another")
	}
	*first = *l.Start
	t, err := readTail(f.File, int64(len(opening)))
	f.earlier = t
	if err == nil && t.last.seq != 0 {
		err = inLog(t.last)
	}
	if err == nil && t.ended {
		t, err = f.beginAddition(t, inLog)
	}
	if err != nil {
		return place{}, err
	}
	if t.last.seq == 0 {
		t.last = place{first.After, first.Chain}
	}
	return t.last, cut(f.to, t.size)
}

// errAdditionDropped means that the next run begins the addition again, under the keys that are listed now.
var errAdditionDropped = errors.New("an interrupted run had added redactions under a key that has been revoked: try again")

// checkEarlierKeys fails if an earlier run wrote redactions under a key that has since been revoked, as Verify would.
// It reads a whole file through only if one of the keys at its end has gone.
func (f *exportFile) checkEarlierKeys(current []api.JWK) error {
	revoked := func(key api.JWK) bool { return !listsKey(current, key.ID) }
	if !f.earlier.ended || slices.ContainsFunc(f.earlier.keys, revoked) {
		key, err := findKey(f.File, f.earlier.size, revoked)
		if err != nil {
			return err
		} else if key != nil {
			return fmt.Errorf("%s has redactions that the key %.40q signed, which has been revoked: keep it as it is, and export to a new file", f.Name(), key.ID)
		}
	}
	key, err := findKey(f.to, f.addedEarlier, revoked)
	if key != nil {
		return errors.Join(errAdditionDropped, f.to.Truncate(0))
	}
	return err
}

// findKey returns the first key in the start of a file for which wanted is true, or nil.
func findKey(file *os.File, size int64, wanted func(api.JWK) bool) (*api.JWK, error) {
	lines := bufio.NewScanner(io.NewSectionReader(file, 0, size))
	lines.Buffer(make([]byte, 1<<20), maxLineBytes)
	for lines.Scan() {
		if !bytes.HasPrefix(lines.Bytes(), []byte(`{"key":`)) {
			continue
		}
		if l, err := parseLine(lines.Bytes()); err == nil && l.Key != nil && wanted(*l.Key) {
			return l.Key, nil
		}
	}
	return nil, lines.Err()
}

// finish makes all that was written durable, and joins an addition to the file if that has its signed end.
func (f *exportFile) finish() error {
	err := f.to.Sync()
	if f.to != f.File {
		if err = errors.Join(err, f.to.Close()); err == nil {
			err = f.join()
		}
	}
	stat, statErr := f.Stat()
	if err = errors.Join(err, statErr, f.Close()); err == nil && stat.Size() == 0 {
		return os.Remove(f.Name())
	}
	return err
}

func firstLine(file *os.File) ([]byte, error) {
	return bufio.NewReader(io.NewSectionReader(file, 0, maxLineBytes)).ReadBytes('\n')
}

// cut ends a file at a size, and has it written from there.
func cut(file *os.File, size int64) error {
	err := file.Truncate(size)
	if err == nil {
		_, err = file.Seek(size, io.SeekStart)
	}
	return err
}

func (s *start) sameExport(other *start, asked uint64) bool {
	samePlace := s.After == other.After && s.Chain == other.Chain
	if other.Expired && s.After < other.After {
		samePlace = s.After == asked || s.Expired && s.After > asked
	}
	return s.Tenant == other.Tenant && samePlace && s.Challenge == other.Challenge && s.Extract == nil
}

// A tail is how a file of lines ends.
type tail struct {
	// last is the last whole verdict, if there is any, and size the offset at which its line ends.
	last place
	size int64
	// ended says that a signed end comes after that, with these keys.
	ended bool
	keys  []api.JWK
}

// readTail looks only at what follows the offset from, and at no more of that than it needs.
func readTail(file *os.File, from int64) (t tail, _ error) {
	stat, err := file.Stat()
	if err != nil {
		return t, err
	}
	for window := int64(1 << 20); ; window *= 4 {
		offset := max(stat.Size()-window, from)
		text := make([]byte, stat.Size()-offset)
		if _, err := file.ReadAt(text, offset); err != nil {
			return t, err
		}
		t.size = stat.Size()
		for _, each := range slices.Backward(slices.Collect(bytes.Lines(text))) {
			l, err := parseLine(each)
			if err == nil && l.End != nil {
				t.ended, t.keys = true, l.End.Keys
			}
			if err == nil && l.Verdict != nil && bytes.HasSuffix(each, []byte("\n")) {
				t.last = place{l.Verdict.Seq, l.Verdict.Chain}
				return t, nil
			}
			t.size -= int64(len(each))
		}
		if offset == from {
			return t, nil
		}
	}
}

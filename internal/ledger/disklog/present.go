package disklog

import (
	"bytes"
	"errors"
	"fmt"
)

// ErrGone means that the log's folder has been deleted, moved or covered by another.
var ErrGone = errors.New("the log is no longer in its folder")

// checkPresent reads a seal back by the segment's name. An open file takes writes even when no start would find it.
func (l *Log) checkPresent(seal []byte, at uint32) error {
	file, err := l.fs.Open(l.path(l.end.Segment))
	if err != nil {
		return fmt.Errorf("%w: %w", ErrGone, err)
	}
	found := make([]byte, len(seal))
	_, err = file.ReadAt(found, int64(at))
	if err = errors.Join(err, file.Close()); !bytes.Equal(found, seal) {
		return errors.Join(ErrGone, err)
	}
	return err
}

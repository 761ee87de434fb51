package disklog

import (
	"errors"
	"strings"
)

// BlankAnew is Blank for a log that is written no more. It replaces the segment's file, which a copy made of hard links may share.
func (l *Log) BlankAnew(start Place) error {
	names, err := l.fs.List(l.dir)
	for _, name := range names {
		if strings.HasSuffix(name, ".new") { // An earlier call was cut short.
			err = errors.Join(err, l.fs.Remove(l.fs.PathJoin(l.dir, name)))
		}
	}
	if err = errors.Join(err, l.Trim(start)); err != nil || start.Offset == Start.Offset {
		return err
	}
	content, err := ReadFile(l.fs, l.path(start.Segment))
	if err != nil {
		return err
	} else if len(content) < int(start.Offset) {
		return ErrDamaged
	}
	clear(content[Start.Offset:start.Offset])
	return WriteFile(l.fs, l.path(start.Segment), content)
}

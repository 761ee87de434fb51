package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"

	"github.com/go-json-experiment/json"
)

// A whole export may be the only signed proof of verdicts that the service goes on to lose. So what is added to it
// waits in a second file, and replaces the export's end only once it has a signed end of its own.

const (
	additionSuffix  = ".part"
	additionVersion = 1
)

// A joint is the first line of an addition. It says what the rest follows in the export.
type joint struct {
	Version int    `json:"addition"`
	Size    int64  `json:"size"`
	Chain   string `json:"chain"`
}

// beginAddition returns the tail of the addition to a whole export. It goes on with an earlier one, if the service still has its verdicts.
func (f *exportFile) beginAddition(own tail, inLog func(place) error) (tail, error) {
	wanted, err := json.Marshal(joint{additionVersion, own.size, own.last.chain})
	if err != nil {
		return own, err
	}
	wanted = append(wanted, '\n')
	part, err := os.OpenFile(f.Name()+additionSuffix, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return own, err
	}
	opening, _ := firstLine(part) // One that cannot be read is made again.
	if len(opening) > 0 && json.Unmarshal(opening, new(joint), json.RejectUnknownMembers(true)) != nil {
		return own, errors.Join(fmt.Errorf("%s is in the way: move it", part.Name()), part.Close())
	}
	if f.to = part; bytes.Equal(opening, wanted) {
		if t, err := readTail(part, int64(len(wanted))); err == nil && t.last.seq != 0 && inLog(t.last) == nil {
			f.addedEarlier = t.size
			return t, nil
		}
	}
	_, err = part.WriteAt(wanted, 0)
	return tail{last: own.last, size: int64(len(wanted))}, err
}

// join puts an addition that has its signed end in place of the export's end, and deletes it. It can be repeated from any point.
func (f *exportFile) join() error {
	part, err := os.Open(f.Name() + additionSuffix)
	if err != nil {
		return err
	}
	joined, err := f.take(part)
	if err = errors.Join(err, part.Close()); err != nil || !joined {
		return err
	}
	return os.Remove(part.Name())
}

func (f *exportFile) take(part *os.File) (joined bool, _ error) {
	var at joint
	opening, _ := firstLine(part)
	if known := json.Unmarshal(opening, &at) == nil && at.Version == additionVersion; !known {
		return false, nil
	}
	added, err := readTail(part, int64(len(opening)))
	if err != nil || !added.ended {
		return false, err
	}
	// The export may have been replaced since. This much of it has the end of its last verdict, and its own end or what has replaced that.
	near := make([]byte, 2*maxEndBytes)
	before := min(at.Size, maxEndBytes)
	n, _ := f.ReadAt(near, at.Size-before)
	if int64(n) < before || before <= 0 || near[before-1] != '\n' || !bytes.Contains(near[:before], []byte(at.Chain)) {
		return false, nil
	}
	if err = cut(f.File, at.Size); err == nil {
		_, err = part.Seek(int64(len(opening)), io.SeekStart)
	}
	if err == nil {
		_, err = io.Copy(f.File, part)
	}
	if err != nil { // The disk may be full, and the old end needs only the space that it had.
		_, undone := f.WriteAt(near[before:n], at.Size)
		return false, errors.Join(err, undone, f.Truncate(at.Size+int64(n)-before))
	}
	return true, f.Sync()
}

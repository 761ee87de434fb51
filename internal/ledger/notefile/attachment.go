package notefile

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"regioncheck/internal/ledger/disklog"
)

// A note can have an attachment, which its sync covers too. Each slot has an area for one, after both slots. The note's version
// then has the bit attached, and is followed by the attachment's length (4) and checksum (4).
const (
	// MostAttached is the size of an area.
	MostAttached = 256 << 10
	attached     = 0x80
	labelSize    = 9
	grownSize    = 2 * (slotSize + MostAttached)
)

// areaAt returns the offset of the area that takes the nth write's attachment.
func areaAt(n uint64) int { return 2*slotSize + int((n+1)%2)*MostAttached }

func areaOf(content []byte, n uint64) []byte {
	return content[min(areaAt(n), len(content)):min(areaAt(n)+MostAttached, len(content))]
}

// detach takes the label off a slot's note, and finds its attachment in the file's content. It reports false if that is not whole.
func (s *slot) detach(content []byte) (whole bool) {
	if len(s.note) < labelSize || s.note[0]&attached == 0 {
		return true
	}
	size, sum := binary.BigEndian.Uint32(s.note[1:]), binary.BigEndian.Uint32(s.note[5:])
	s.note = append([]byte{s.note[0] &^ attached}, s.note[labelSize:]...)
	area := areaOf(content, s.writes)
	if size > uint32(len(area)) || disklog.Checksum(area[:size]) != sum {
		return false
	}
	s.attachment = area[:size]
	return true
}

// findAreas notes how much of each area is in use.
func (f *File) findAreas(content []byte) {
	f.size = max(len(content), 2*slotSize)
	for n := range uint64(2) {
		f.used[n] = len(bytes.TrimRight(areaOf(content, n), "\x00"))
	}
}

// Attachment returns that of the latest note, or nil.
func (f *File) Attachment() []byte { return f.attachment }

// Grow makes room for attachments, unless the file has it. If it fails, the file still takes notes.
func (f *File) Grow() error {
	if f.size >= grownSize {
		return nil
	}
	if _, err := f.file.WriteAt(make([]byte, grownSize-f.size), int64(f.size)); err != nil {
		return err
	}
	if err := f.file.Sync(); err != nil {
		return err
	}
	f.size = grownSize
	return nil
}

// WriteWith is Write for a note with an attachment, which must not change afterwards. It needs Grow first.
func (f *File) WriteWith(note, attachment []byte) error {
	if len(attachment) > MostAttached || f.size < grownSize {
		return fmt.Errorf("an attachment of %d bytes does not fit its file", len(attachment))
	}
	return f.write(note, attachment)
}

// DropAttachments leaves the latest note, and no byte of any attachment. That takes up to two syncs.
func (f *File) DropAttachments() (err error) {
	for err == nil && f.used != [2]int{} {
		err = f.rewrite(f.note[min(1, len(f.note)):])
	}
	return err
}

// attach replaces all that the next write's area holds, and returns the note as its slot is to have it.
func (f *File) attach(note, attachment []byte) ([]byte, error) {
	used := &f.used[(f.writes+1)%2]
	*used = max(*used, len(attachment))
	if *used == 0 {
		return note, nil
	}
	f.padded = append(append(f.padded[:0], attachment...), make([]byte, *used-len(attachment))...)
	if _, err := f.file.WriteAt(f.padded, int64(areaAt(f.writes+1))); err != nil || len(attachment) == 0 {
		return note, err
	}
	label := binary.BigEndian.AppendUint32([]byte{note[0] | attached}, uint32(len(attachment)))
	return append(binary.BigEndian.AppendUint32(label, disklog.Checksum(attachment)), note[1:]...), nil
}

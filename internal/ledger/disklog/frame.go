package disklog

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"io"

	"go.etcd.io/raft/v3/raftpb"

	"regioncheck/internal/ledger/entry"
)

// A frame is one entry on disk. All numbers are big-endian.
//
//	checksum of the rest of the header (4), checksum of the data (4),
//	length of the data (4), entry type (1), index (8), term (8), commit index (8), data
const frameHeader = 37

// afterSync is set in the entry type of the first frame of a write. It shows that all earlier frames had been synced.
const afterSync = 0x80

// ErrDamaged means that bytes on disk do not match their checksum.
var ErrDamaged = errors.New("the data on disk is damaged")

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is the CRC-32C that guards everything the ledger writes.
func Checksum(b []byte) uint32 { return crc32.Checksum(b, castagnoli) }

// AppendFrame appends an entry, with the commit index known when it was written.
func AppendFrame(b []byte, e *raftpb.Entry, commit uint64) []byte {
	return appendFrame(b, e, commit, 0)
}

func appendFrame(b []byte, e *raftpb.Entry, commit uint64, flags byte) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint64(b, uint64(Checksum(e.GetData())))
	b = binary.BigEndian.AppendUint32(b, uint32(len(e.GetData())))
	b = append(b, byte(e.GetType())|flags)
	b = binary.BigEndian.AppendUint64(b, e.GetIndex())
	b = binary.BigEndian.AppendUint64(b, e.GetTerm())
	b = binary.BigEndian.AppendUint64(b, min(commit, e.GetIndex()))
	binary.BigEndian.PutUint32(b[start:], Checksum(b[start+4:]))
	return append(b, e.GetData()...)
}

// maxData is more than any entry holds.
const maxData = 64 << 20

// ReadFrame reads one frame. It returns io.EOF at a clean end, and ErrDamaged
// for a frame that is cut short or altered.
func ReadFrame(r io.Reader) (e *raftpb.Entry, commit uint64, err error) {
	var b [frameHeader]byte
	if _, err := io.ReadFull(r, b[:]); err != nil {
		return nil, 0, cutShort(err, io.ErrUnexpectedEOF)
	}
	h, ok := readHeader(b[:])
	if !ok {
		return nil, 0, ErrDamaged
	}
	data := make([]byte, h.size)
	if _, err := io.ReadFull(r, data); err != nil {
		return nil, 0, cutShort(cutShort(err, io.EOF), io.ErrUnexpectedEOF)
	}
	if !h.fits(data) {
		return nil, 0, ErrDamaged
	}
	return h.entry(data), h.commit, nil
}

// A header is the part of a frame before its data.
type header struct {
	entry.Position
	kind      raftpb.EntryType
	size, sum uint32
	commit    uint64
	afterSync bool
}

func readHeader(b []byte) (h header, ok bool) {
	if len(b) < frameHeader || binary.BigEndian.Uint32(b) != Checksum(b[4:frameHeader]) {
		return h, false
	}
	h.sum, h.size, h.kind = binary.BigEndian.Uint32(b[4:]), binary.BigEndian.Uint32(b[8:]), raftpb.EntryType(b[12]&^afterSync)
	h.afterSync = b[12]&afterSync != 0
	h.Index, h.Term, h.commit = binary.BigEndian.Uint64(b[13:]), binary.BigEndian.Uint64(b[21:]), binary.BigEndian.Uint64(b[29:])
	return h, h.size <= maxData
}

func (h header) fits(data []byte) bool { return len(data) == int(h.size) && Checksum(data) == h.sum }

func (h header) entry(data []byte) *raftpb.Entry {
	return &raftpb.Entry{Type: h.kind.Enum(), Index: &h.Index, Term: &h.Term, Data: data}
}

func positionOf(e *raftpb.Entry) entry.Position {
	return entry.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

// cutShort turns the given way of running out of bytes into ErrDamaged.
func cutShort(err, end error) error {
	if errors.Is(err, end) {
		return ErrDamaged
	}
	return err
}

package disklog

import (
	"bytes"
	"encoding/binary"
)

// A seal says where a segment had been synced to. It is written after each sync, at the start of the next
// sector, where the following writes overwrite it. Nothing waits for it to be durable, so a power cut
// can lose it. Any other stop leaves it, and then no damage to the last write can pass for a torn one.
//
//	sealMagic, segment (4), offset (4), checksum (4)
const (
	sealMagic = "seal"
	sealSize  = len(sealMagic) + 12
)

func sealOffset(end uint32) uint32 { return (end + sector - 1) / sector * sector }

func appendSeal(b []byte, end Place) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(append(b, sealMagic...), end.Segment), end.Offset)
	return binary.BigEndian.AppendUint32(b, Checksum(b[start:]))
}

// unseal puts zeros over the seals in b, which was read from a place, and returns the offset in the last one.
func unseal(b []byte, from Place) (synced uint32) {
	for at := sealOffset(from.Offset); int(at-from.Offset)+sealSize <= len(b); at += sector {
		if found := b[at-from.Offset:][:sealSize]; bytes.HasPrefix(found, []byte(sealMagic)) {
			end := Place{from.Segment, binary.BigEndian.Uint32(found[len(sealMagic)+4:])}
			if sealOffset(end.Offset) == at && bytes.Equal(found, appendSeal(nil, end)) {
				synced = end.Offset
				clear(found)
			}
		}
	}
	return synced
}

package disklog

import "go.etcd.io/raft/v3/raftpb"

// eachSound visits the frames of b that fit their checksums, across any damage. It reports whether it came to the end.
func eachSound(b []byte, visit func(h header, data []byte, offset int) (more bool)) bool {
	for offset, end := 0, withoutZeros(b); offset < end; {
		rest, size := b[offset:], 1
		if h, ok := readHeader(rest); ok {
			size = min(frameHeader+int(h.size), len(rest))
			if data := rest[frameHeader:size]; h.fits(data) && !visit(h, data, offset) {
				return false
			}
		}
		offset += size
	}
	return true
}

// Salvage returns the sound frames of a damaged segment, each with the data that keep returns for it, or left out if that is nil.
func Salvage(segment []byte, keep func(*raftpb.Entry) []byte) (frames []byte) {
	eachSound(segment, func(h header, data []byte, _ int) bool {
		if kept := keep(h.entry(data)); kept != nil {
			frames = AppendFrame(frames, h.entry(kept), h.commit)
		}
		return true
	})
	return frames
}

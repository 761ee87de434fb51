package stamp

// received is what has come over a TCP connection.
type received struct {
	bytes    uint64 // in order
	segments uint32 // with data in them
	// disordered says that a segment has at some time come before its turn.
	disordered bool
}

// oneSegment notes a read of n bytes, given the kernel's counts from just after it. It reports whether the read's stamp
// is that of the only segment to have come since the read before.
//
// The kernel gives the stamp of a read's last byte. A cheater could send that byte early, and the signature that stands
// before it later. So the stamp is believed only if nothing was ever out of order, one segment is new, and none is unread.
func (r *received) oneSegment(n int, kernel received) bool {
	fresh := kernel.segments - r.segments
	r.bytes, r.segments = r.bytes+uint64(n), kernel.segments
	return !kernel.disordered && fresh == 1 && kernel.bytes == r.bytes
}

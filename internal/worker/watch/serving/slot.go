package serving

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"time"

	"regioncheck/api"
	"regioncheck/internal/worker/watch/state"
)

const (
	lifeMs = int64(api.ChallengeLife / time.Millisecond)
	// openMs is how long after the moment it is given out. The rest of its life is for the check.
	openMs = 25_000
)

// slotID names one slot of one enrolment.
type slotID struct {
	Stamp   string
	StartMs int64
}

// A slot is the time in which a server is owed one challenge.
type slot struct {
	slotID
	endMs int64
}

func (s *Server) slotAt(ms int64) slot {
	times := state.SlotsOf(s.Stamp, s.Interval())
	return slot{slotID{s.Stamp, times.Start(times.At(ms))}, times.Start(times.At(ms) + 1)}
}

// moment is when a server with data can have the slot's challenge. It leaves the end of the slot free for the check.
func (s slot) moment(secret []byte) (ms int64) {
	mac := hmac.New(sha256.New, secret)
	mac.Write(binary.BigEndian.AppendUint64([]byte("regioncheck slot v1\x00"+s.Stamp), uint64(s.StartMs)))
	lengthMs := s.endMs - s.StartMs
	return s.StartMs + int64(binary.BigEndian.Uint64(mac.Sum(nil))>>1)%max(lengthMs/2, lengthMs-lifeMs)
}

package state

import "regioncheck/internal/worker/watch/compact"

// Rewind brings a server back from a time that wrong clocks had shown, which is the one exception to time never going back.
// All that is held against it stays. Its last check has no known age, so it is not confirmed until the next.
func (s *Server) Rewind(fromMs, toMs int64) {
	removedMs := s.RemovedMs // By this its last version is found.
	s.ForgetUnclean()
	compact.EachTime(s, func(ms *int64) {
		if *ms > toMs {
			*ms -= fromMs - toMs
		}
	})
	s.RemovedMs = removedMs
	s.cutConfirmation(0)
	s.Last.Spoiled = true
	s.Score.LearnsMs = max(s.Score.LearnsMs, toMs)
}

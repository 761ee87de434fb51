package state

// AwaitTerms says that the service may not have given the agent its latest terms until some time. The waits that their edit
// began stand still until then. It comes before Pass. It ends no silence, and puts one off by no more than that time.
func (s *Server) AwaitTerms(untilMs int64, x *Excuses) {
	waitMs := untilMs - s.AtMs
	needsThem := s.Pace.Fresh || s.Pace.WakesMs != 0 || s.Terms.Data != ""
	if waitMs <= 0 || !needsThem {
		return
	}
	putOff := func(times ...*int64) {
		for _, ms := range times {
			if *ms != 0 {
				*ms += waitMs
			}
		}
	}
	if !s.Pace.silent(s.AtMs, x.unserved) {
		putOff(&s.Pace.HeardMs, &s.Pace.WakesMs, &s.Pace.GraceMs)
	}
	if s.Terms.Data != "" && !s.owesSlots() {
		putOff(&s.Score.LearnsMs, &s.Score.EditedMs)
		s.Score.LearnsMs = max(s.Score.LearnsMs, untilMs)
	}
}

// owesSlots reports whether it has missed slots that are not scored yet. An edit that changes its slots or its data scores all.
func (s *Server) owesSlots() bool {
	slots := s.Terms.slots()
	return s.Score.DoneMs != 0 && max(slots.At(s.Score.DoneMs), slots.At(s.Score.LearnsMs)+1) < slots.At(s.AtMs)
}

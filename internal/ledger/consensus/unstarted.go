package consensus

import "slices"

// A start with two voters also waits for each learner, whose promotion it may have forgotten. But a promotion needs both voters,
// so while one of their disks is good, its log shows that. The learner's word only guards against two old disks, and one that has
// never run has no word to give. So no entry rests on Config.NeverRan being right.

// unstarted names the learners that the open round need not hear.
func (s *survey) unstarted() (names []string) {
	// One that runs has this long to answer, whatever an old catalog says of it.
	if s.neverRan == nil || !s.listened || len(s.known.Voters()) != 2 || !s.votersShowNoPromotion() {
		return nil
	}
	for _, replica := range s.known.Replicas {
		if _, answered := s.answers[replica.Name]; replica.Learner && !answered && s.neverRan(replica.Name) {
			names = append(names, replica.Name)
		}
	}
	return names
}

// votersShowNoPromotion reports whether each voter's whole log ends with the members that are known.
func (s *survey) votersShowNoPromotion() bool {
	return !slices.ContainsFunc(s.known.Voters(), func(name string) bool {
		a := s.answers[name] // With no answer, or one of release 0.7.0, it has no digest.
		if name == s.self {
			a = s.own
		}
		return a.members != s.known.Digest() || a.changing || a.damaged
	})
}

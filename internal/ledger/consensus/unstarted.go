package consensus

import "slices"

// A start with two voters also waits for each learner, whose promotion it may have forgotten. But a promotion needs both voters,
// so while one of their disks is good, its log shows that. The learner's word only guards against two old disks, and one that has
// never run has no word to give. So no entry rests on Config.NeverRan being right.

// unstarted names the learners that the open round need not hear.
func (n *Node) unstarted() (names []string) {
	// One that runs has this long to answer, whatever an old catalog says of it.
	if n.cfg.NeverRan == nil || n.ticks < aloneTicks || len(n.known.Voters()) != 2 || !n.votersShowNoPromotion() {
		return nil
	}
	for _, replica := range n.known.Replicas {
		if _, answered := n.recovery.answers[replica.Name]; replica.Learner && !answered && n.cfg.NeverRan(replica.Name) {
			names = append(names, replica.Name)
		}
	}
	return names
}

// votersShowNoPromotion reports whether each voter's whole log ends with the members that are known.
func (n *Node) votersShowNoPromotion() bool {
	return !slices.ContainsFunc(n.known.Voters(), func(name string) bool {
		a := n.recovery.answers[name] // With no answer, or one of release 0.7.0, it has no digest.
		if name == n.cfg.Name {
			a = n.standing()
			a.members = n.membership.Digest()
		}
		return a.members != n.known.Digest() || a.changing || a.damaged
	})
}

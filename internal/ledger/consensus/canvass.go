package consensus

import "slices"

// canvassTicks is how long after the question an answer counts.
const canvassTicks = 120

// A canvass asks the peers how they stand now. A recovery's answers will not do for a force: they never age, so their
// senders may have died since, or elected a leader.
type canvass struct {
	nonce   uint64
	began   int
	answers map[string]Message
}

// Canvass forgets what the peers have said, and asks them again. Force goes by their answers.
func (n *Node) Canvass() {
	n.canvass = canvass{nonce: n.fresh(), began: n.ticks, answers: map[string]Message{}}
	n.askCanvassed()
}

func (n *Node) canvassing() bool {
	return n.canvass.nonce != 0 && n.ticks-n.canvass.began <= canvassTicks && !n.recovery.diverged
}

func (n *Node) tickCanvass() {
	if n.ticks%askTicks == 0 {
		n.askCanvassed()
	}
}

func (n *Node) askCanvassed() {
	if !n.canvassing() {
		return
	}
	answers := n.canvassed()
	for _, replica := range n.known.Replicas {
		if _, answered := answers[replica.Name]; !answered && replica.Name != n.cfg.Name {
			n.ask(n.peer(replica.Name), n.canvass.nonce)
		}
	}
}

func (n *Node) hearCanvass(p *peer, m Message) {
	if n.canvassing() && m.nonce == n.canvass.nonce {
		n.canvass.answers[p.name] = m
	}
}

// canvassed returns the fresh answers of the peers that are still in the same run.
func (n *Node) canvassed() map[string]standing {
	answers := map[string]standing{}
	for name, m := range n.canvass.answers {
		if n.canvassing() && n.peer(name).run == m.run {
			answers[name] = m.standing
		}
	}
	return answers
}

// Uncanvassed returns those of the named replicas that are voters, and have given no fresh answer.
func (n *Node) Uncanvassed(names []string) []string {
	answers := n.canvassed()
	return slices.DeleteFunc(n.known.Voters(), func(name string) bool {
		_, answered := answers[name]
		return answered || name == n.cfg.Name || !slices.Contains(names, name)
	})
}

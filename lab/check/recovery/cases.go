package main

// A check is a search for a broken promise, with what it is expected to find.
type check struct {
	name  string
	want  harm
	model model
}

var designs = []struct {
	name  string
	rules rules
}{
	{"today", today},
	{"out", firstIdea},
	{"marks", secondIdea},
	{"both", firstIdea | secondIdea},
	{"chosen", chosen},
	{"built", built},
	{"bound", bound},
}

// strict is the chosen design where no coordinator's disk is believed.
const strict = chosen &^ trustNotes

// on3 and on5 give the bounds on entries and restarts. A design that asks coordinators gets two.
func on3(design rules, entries, restarts int) model {
	m := model{rules: design, replicas: 3, entries: entries, restarts: restarts, tickets: restarts}
	if m.with(marks) {
		m.coordinators = 2
	}
	return m
}

func on5(design rules, entries, restarts int) model {
	m := on3(design, entries, restarts).inOneStep()
	m.replicas = 5
	return m
}

func (m model) inOneStep() model {
	m.atOnce = true
	return m
}

func (m model) stepByStep() model {
	m.atOnce = false
	return m
}

func (m model) among(coordinators int) model {
	m.coordinators = coordinators
	return m
}

func (m model) puttingBack(coordinators int) model {
	m.putBack = coordinators
	return m
}

func (m model) withTwins() model {
	m.twins = true
	m.tickets++
	return m
}

func (m model) withForces() model {
	m.forces = true
	return m
}

func (m model) withUnservedForces() model {
	m.unserved = true
	return m.withForces()
}

// withASpare adds a replica that has no vote at first.
func (m model) withASpare() model {
	m.members = true
	m.replicas++
	return m
}

func (m model) walking(walks int) model {
	m.walks = walks
	return m.stepByStep()
}

// run holds a sound design to all of the promises. For a mistake it goes on until the harm is as bad as expected.
func (c check) run() result {
	least := max(c.want, termReused)
	if c.model.walks > 0 {
		return c.model.wander(least)
	}
	return c.model.exhaust(least)
}

// quick are the checks that the tests run too.
var quick = []check{
	{"today", harmless, on3(today, 3, 1)},
	{"today, trusting its own disk", verdictLost, on3(trustOwnDisk, 2, 1)},

	{"out", harmless, on3(firstIdea, 2, 2).inOneStep()},
	{"out, once written", verdictLost, on3(firstIdea|outWhenWritten, 3, 1).inOneStep()},
	{"out, in only once committed", verdictLost, on3(firstIdea|inWhenCommitted, 3, 1).inOneStep()},
	{"out, from its own disk", verdictLost, on3(firstIdea|outFromOwnDisk, 3, 1).inOneStep()},

	{"marks", harmless, on3(secondIdea, 2, 1).inOneStep()},
	{"marks, with no refusal", verdictLost, on3(secondIdea&^refuseOlder, 2, 1).inOneStep()},
	{"marks, but not of reads", verdictLost, on3(secondIdea|unmarkedReads, 2, 1).inOneStep()},
	{"marks, but not of enrolments", verdictLost, on3(secondIdea|rosterChanges|admitAlone, 2, 1).inOneStep()},

	{"chosen", harmless, on3(chosen, 2, 1).inOneStep()},
	{"chosen, with no barrier", verdictLost, on3(chosen&^barrier, 2, 1).inOneStep()},
	{"chosen, letting new reads pass", verdictLost, on3(chosen|readsPass, 2, 1).inOneStep()},
	{"chosen, admitted by the leader alone", verdictLost, on3(chosen|admitAlone, 2, 1).inOneStep()},
	{"chosen, a coordinator put back too", verdictLost, on3(chosen, 2, 1).inOneStep().among(1).puttingBack(1)},

	{"built", harmless, on3(built, 2, 1).inOneStep()},
	{"built, with no barrier", verdictLost, on3(built&^barrier, 2, 1).inOneStep()},

	{"today, a replica runs twice", harmless, on3(today, 2, 0).inOneStep().withTwins()},
	{"built, a replica runs twice", verdictTwice, on3(built, 2, 0).inOneStep().withTwins()},
	{"bound, a replica runs twice", harmless, on3(bound, 2, 0).inOneStep().withTwins()},
	{"built, a coordinator put back too", verdictLost, on3(built, 2, 1).inOneStep().among(1).puttingBack(1)},
	{"bound, a coordinator put back too", harmless, on3(bound, 2, 1).inOneStep().among(1).puttingBack(1)},
	{"bound, one change of members", harmless, on3(bound, 2, 1).inOneStep().among(1).withASpare()},
}

var thorough = []check{
	{"out, but voting", verdictLost, on3(firstIdea|outStillVotes, 4, 1).inOneStep()},
	{"out, once written", verdictLost, on5(firstIdea|outWhenWritten, 3, 1)},
	{"out, in only once committed", verdictLost, on5(firstIdea|inWhenCommitted, 3, 1)},
	{"out, from its own disk", verdictLost, on5(firstIdea|outFromOwnDisk, 3, 1)},
	{"marks, with no refusal", verdictLost, on5(secondIdea&^refuseOlder, 2, 1)},
	{"marks, but not of enrolments", verdictLost, on5(secondIdea|rosterChanges|admitAlone, 2, 1)},
	{"marks, refusing only older terms", verdictLost, on3(secondIdea|nextTerm, 4, 1).inOneStep().among(1)},
	{"chosen, with no eras", verdictLost, on3(chosen|nextTerm, 4, 1).inOneStep().among(1)},
	{"strict, with no clocks", termReused, on3(strict, 3, 2).inOneStep().among(1).puttingBack(1)},
	{"chosen, with no barrier at admission", verdictLost, on3(chosen|admitWithoutWait, 3, 1).inOneStep()},
	{"chosen, with the roster from marks alone", verdictLost, on3(chosen|rosterFromMarks, 3, 1).inOneStep()},

	{"today", harmless, on3(today, 3, 3)},
	{"today", harmless, on5(today, 3, 2)},
	{"asking once", verdictLost, on5(askOnce, 2, 2).stepByStep()},
	{"today", harmless, on5(today, 2, 1).stepByStep()},
	{"out", harmless, on3(firstIdea, 3, 2)},
	{"out", harmless, on5(firstIdea, 3, 1)},
	{"marks", harmless, on3(secondIdea, 3, 1)},
	{"marks", harmless, on5(secondIdea, 2, 2)},
	{"both", harmless, on3(firstIdea|secondIdea, 3, 1).inOneStep()},
	{"both", harmless, on5(firstIdea|secondIdea, 2, 1)},
	{"chosen", harmless, on3(chosen, 3, 1)},
	{"chosen", harmless, on3(chosen, 2, 2).among(1)},
	{"chosen", harmless, on3(chosen, 2, 1).among(3)},
	{"chosen", harmless, on5(chosen, 2, 2)},
	{"strict, coordinators put back", harmless, on3(strict|clockTickets, 2, 2).inOneStep().puttingBack(2)},

	{"built, admitted by the leader alone", verdictLost, on3(built|admitAlone, 3, 1).inOneStep()},
	{"built, forgetting tickets", termReused, on3(built|ticketsForgotten, 2, 2).inOneStep().among(1)},
	{"built, with the roster from the log alone", verdictLost, on3(built|rosterFromLog, 3, 2).inOneStep()},
	{"built, admitted on acknowledgements of any time", verdictLost, on3(built|acksOfAnyTime, 3, 2).inOneStep()},
	{"built", harmless, on3(built, 3, 1)},
	{"built", harmless, on3(built, 3, 2).inOneStep()},
	{"built", harmless, on3(built, 2, 2).among(1)},
	{"built", harmless, on5(built, 2, 2)},
	{"walk: built", harmless, on3(built, 8, 5).among(3).walking(walks)},
	{"walk: built", harmless, on5(built, 8, 5).among(3).walking(walks)},

	{"built, with a force", verdictLost, on3(built, 3, 2).inOneStep().withForces()},
	{"bound, changing members with no mark between", verdictLost, on3(bound|changesUnmarked, 4, 1).inOneStep().among(1).withASpare()},
	{"bound, proving on earlier members", verdictLost, on3(bound|staleMembers, 4, 1).inOneStep().among(1).withASpare()},
	{"bound, changing members", harmless, on3(bound, 4, 1).inOneStep().among(1).withASpare()},
	{"walk: bound, changing members", harmless, on3(bound, 8, 5).withASpare().walking(walks)},
	{"bound, with a force that nobody has served", harmless, on3(bound, 2, 2).inOneStep().withUnservedForces()},
	{"bound, with no notice of a force", verdictLost, on3(bound&^notice, 2, 2).inOneStep().withUnservedForces()},
	{"bound, with a force", harmless, on3(bound, 2, 2).inOneStep().withForces()},
	{"bound, with no fence", verdictTwice, on3(bound&^fence, 2, 0).withTwins()},
	{"bound, a replica runs twice", harmless, on3(bound, 3, 0).withTwins()},
	{"bound, a replica runs twice", harmless, on3(bound, 2, 1).inOneStep().withTwins()},
	{"bound, a replica runs twice", harmless, on5(bound, 2, 0).withTwins()},
	{"walk: bound, a replica runs twice", harmless, on3(bound, 8, 4).among(3).withTwins().walking(walks)},
	{"walk: bound, a replica runs twice", harmless, on5(bound, 8, 4).among(3).withTwins().walking(walks / 4)},
	{"walk: bound, with a force", harmless, on3(bound, 8, 5).among(3).withForces().walking(walks)},

	{"walk: chosen, with no barrier at admission", verdictLost, on3(chosen|admitWithoutWait, 8, 5).among(3).walking(walks)},
	{"walk: chosen, with the roster from marks alone", verdictLost, on3(chosen|rosterFromMarks, 8, 5).among(3).walking(walks)},
	{"walk: asking twice, of any run", termReused, on5(today|twiceOfAnyRun, 8, 5).walking(walks)},
	{"walk: today", harmless, on3(today, 8, 5).walking(walks)},
	{"walk: asking once", verdictLost, on5(askOnce, 8, 5).walking(walks)},
	{"walk: today", harmless, on5(today, 8, 5).walking(walks)},
	{"walk: out", harmless, on5(firstIdea, 8, 5).walking(walks)},
	{"walk: both", harmless, on5(firstIdea|secondIdea, 8, 5).walking(walks)},
	{"walk: chosen", harmless, on3(chosen, 8, 5).among(3).walking(walks)},
	{"walk: chosen", harmless, on5(chosen, 8, 5).among(3).walking(walks)},
	{"walk: strict, coordinators put back", harmless, on3(strict|clockTickets, 8, 5).puttingBack(3).walking(walks)},
	{"walk: strict, coordinators put back", harmless, on5(strict|clockTickets, 8, 5).among(3).puttingBack(3).walking(walks / 4)},
}

const walks = 200_000

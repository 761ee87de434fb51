package main

// A check is a search for a broken promise, with what it is expected to find.
type check struct {
	name   string
	unsafe bool
	model  model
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

func (m model) walking(walks int) model {
	m.walks = walks
	return m.stepByStep()
}

// run holds a sound design to all of the promises. A mistake must cost a verdict, and not only a term.
func (c check) run() result {
	least := termReused
	if c.unsafe {
		least = verdictLost
	}
	if c.model.walks > 0 {
		return c.model.wander(least)
	}
	return c.model.exhaust(least)
}

// quick are the checks that the tests run too.
var quick = []check{
	{"today", false, on3(today, 3, 1)},
	{"today, trusting its own disk", true, on3(trustOwnDisk, 2, 1)},

	{"out", false, on3(firstIdea, 2, 2).inOneStep()},
	{"out, once written", true, on3(firstIdea|outWhenWritten, 3, 1).inOneStep()},
	{"out, in only once committed", true, on3(firstIdea|inWhenCommitted, 3, 1).inOneStep()},
	{"out, from its own disk", true, on3(firstIdea|outFromOwnDisk, 3, 1).inOneStep()},

	{"marks", false, on3(secondIdea, 2, 1).inOneStep()},
	{"marks, with no refusal", true, on3(secondIdea&^refuseOlder, 2, 1).inOneStep()},
	{"marks, but not of reads", true, on3(secondIdea|unmarkedReads, 2, 1).inOneStep()},
	{"marks, but not of enrolments", true, on3(secondIdea|rosterChanges|admitAlone, 2, 1).inOneStep()},

	{"chosen", false, on3(chosen, 2, 1).inOneStep()},
	{"chosen, with no barrier", true, on3(chosen&^barrier, 2, 1).inOneStep()},
	{"chosen, letting new reads pass", true, on3(chosen|readsPass, 2, 1).inOneStep()},
	{"chosen, admitted by the leader alone", true, on3(chosen|admitAlone, 2, 1).inOneStep()},
	{"chosen, a coordinator put back too", true, on3(chosen, 2, 1).inOneStep().among(1).puttingBack(1)},
}

var thorough = []check{
	{"out, but voting", true, on3(firstIdea|outStillVotes, 4, 1).inOneStep()},
	{"out, once written", true, on5(firstIdea|outWhenWritten, 3, 2)},
	{"out, in only once committed", true, on5(firstIdea|inWhenCommitted, 3, 2)},
	{"out, from its own disk", true, on5(firstIdea|outFromOwnDisk, 3, 2)},
	{"marks, with no refusal", true, on5(secondIdea&^refuseOlder, 2, 1)},
	{"marks, but not of enrolments", true, on5(secondIdea|rosterChanges|admitAlone, 2, 1)},
	{"marks, refusing only older terms", true, on3(secondIdea|nextTerm, 4, 1).inOneStep().among(1)},
	{"chosen, with no eras", true, on3(chosen|nextTerm, 4, 1).inOneStep().among(1)},
	{"strict, with no clocks", true, on3(strict, 4, 2).inOneStep().among(1).puttingBack(1)},
	{"chosen, with no barrier at admission", true, on3(chosen|admitWithoutWait, 3, 1).inOneStep()},
	{"chosen, with the roster from marks alone", true, on3(chosen|rosterFromMarks, 3, 1).inOneStep()},

	{"today", false, on3(today, 4, 2)},
	{"today", false, on5(today, 3, 3)},
	{"asking once", true, on5(askOnce, 2, 2).stepByStep()},
	{"today", false, on5(today, 2, 1).stepByStep()},
	{"out", false, on3(firstIdea, 3, 3)},
	{"out", false, on5(firstIdea, 3, 2)},
	{"marks", false, on3(secondIdea, 3, 2).inOneStep()},
	{"marks", false, on5(secondIdea, 2, 2)},
	{"both", false, on3(firstIdea|secondIdea, 3, 1)},
	{"both", false, on5(firstIdea|secondIdea, 2, 1)},
	{"chosen", false, on3(chosen, 3, 1)},
	{"chosen", false, on3(chosen, 2, 2)},
	{"chosen", false, on3(chosen, 3, 2).inOneStep()},
	{"chosen", false, on3(chosen, 2, 2).inOneStep().among(3)},
	{"chosen", false, on5(chosen, 2, 2)},
	{"strict, coordinators put back", false, on3(strict|clockTickets, 2, 2).inOneStep().puttingBack(2)},

	{"walk: chosen, with no barrier at admission", true, on3(chosen|admitWithoutWait, 8, 5).among(3).walking(walks)},
	{"walk: chosen, admitted by the leader alone", true, on5(chosen|admitAlone, 8, 5).among(3).walking(walks)},
	{"walk: chosen, with the roster from marks alone", true, on3(chosen|rosterFromMarks, 8, 5).among(3).walking(walks)},
	{"walk: asking twice, of any run", true, on5(today|twiceOfAnyRun, 8, 5).walking(5 * walks)},
	{"walk: today", false, on3(today, 8, 5).walking(walks)},
	{"walk: asking once", true, on5(askOnce, 8, 5).walking(walks)},
	{"walk: today", false, on5(today, 8, 5).walking(5 * walks)},
	{"walk: out", false, on5(firstIdea, 8, 5).walking(walks)},
	{"walk: both", false, on5(firstIdea|secondIdea, 8, 5).walking(walks)},
	{"walk: chosen", false, on3(chosen, 8, 5).among(3).walking(walks)},
	{"walk: chosen", false, on5(chosen, 8, 5).among(3).walking(walks)},
	{"walk: strict, coordinators put back", false, on3(strict|clockTickets, 8, 5).puttingBack(3).walking(walks)},
	{"walk: strict, coordinators put back", false, on5(strict|clockTickets, 8, 5).among(3).puttingBack(3).walking(walks)},
}

const walks = 200_000

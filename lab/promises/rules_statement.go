package main

import (
	"slices"

	"github.com/golang-jwt/jwt/v5"
)

// A statement is the payload of a residency statement's token.
type statement struct {
	jwt.RegisteredClaims
	Checkpoint checkpoint     `json:"checkpoint"`
	After      uint64         `json:"after"`
	Last       uint64         `json:"last"`
	Servers    []statementRow `json:"servers"`
}

type statementRow struct {
	Name      string           `json:"name"`
	Proof     string           `json:"proof"`
	StateMs   map[string]int64 `json:"state_ms"`
	Checks    int              `json:"checks"`
	Confirmed int              `json:"confirmed"`
	Challenge string           `json:"challenge"`
}

func statedConfirmed(proof string) string {
	return "statements' confirmed servers that proved their " + proof
}

// coveredMs gives the time within two intervals after any of the dates.
func coveredMs(dates []int64) (ms int64) {
	var until int64
	for _, date := range slices.Sorted(slices.Values(dates)) {
		from := max(date, until)
		until = date + int64(2*checkInterval/millisecond)
		ms += until - from
	}
	return ms
}

// misdatedBy says that wrong clocks may have dated some of a statement's verdicts outside its period.
func (f *findings) misdatedBy(r read) bool {
	return r.Kind == readStatement && f.excused(0, r.Ended, clocksBehind, clocksAllWrong)
}

// judgeStatement works a statement's rows out again from the verdicts that it says it covers.
func (f *findings) judgeStatement(r read, log []*saved, beforeLoss bool) {
	var s statement
	f.openInto(r.Statement, &s)
	f.judgeNote(r, s.Checkpoint.Note, log, beforeLoss, 0)
	if beforeLoss && seek(log, s.Last) == len(log) {
		return
	}
	if len(s.Servers) != len(f.Servers) {
		f.breaks("4 a statement follows from the log", "at %d it had %d rows for %d servers", r.Sent, len(s.Servers), len(f.Servers))
	}
	for _, enrolled := range f.Servers {
		var row statementRow
		if i := slices.IndexFunc(s.Servers, func(row statementRow) bool { return row.Name == enrolled.Name }); i >= 0 {
			row = s.Servers[i]
		}
		proof, checks, lastConfirmed := "key", map[string]int{}, ""
		if enrolled.Data != "" {
			proof = "data"
		}
		var confirmations []int64
		for _, v := range log[seek(log, s.After+1):max(seek(log, s.After+1), seek(log, s.Last+1))] {
			if v.Subject != enrolled.Name {
				continue
			}
			checks[""]++
			if checks[v.Outcome]++; v.Outcome == confirmed {
				confirmations, lastConfirmed = append(confirmations, v.SavedMs), v.Challenge
			}
		}
		exact := row.Checks == checks[""] && row.Confirmed == checks[confirmed] && row.Challenge == lastConfirmed
		if row.Proof != proof || !exact && (!f.misdatedBy(r) || row.Checks > checks[""] || row.Confirmed > checks[confirmed]) {
			f.breaks("4 a statement follows from the log", "at %d, up to %d: %+v, for %v and the last confirmation %q", r.Sent, s.Last, row, checks, lastConfirmed)
		}
		if confirmedMs := coveredMs(confirmations); row.StateMs["confirmed"] > confirmedMs || row.StateMs["outside"] > 0 && checks[rejected] == 0 {
			f.breaks("1 a statement claims no more than was proven", "at %d: %+v, for %v and at most %d ms", r.Sent, row, checks, confirmedMs)
		}
		if row.StateMs["confirmed"] > 0 {
			f.seen[statedConfirmed(proof)]++
		}
	}
}

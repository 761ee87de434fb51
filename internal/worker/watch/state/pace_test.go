package state

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/worker/watch/excuse"
)

func TestAServerWhoseEverySlotIsRefusedIsNotSilentBetweenThem(t *testing.T) {
	const hourMs = 60 * minuteMs
	terms := denver
	terms.IntervalMs = hourMs
	var record excuse.Record
	for atMs := int64(hourMs / 4); atMs < 10*hourMs; atMs += hourMs / 2 {
		record.All = append(record.All, excuse.Excuse{Kind: excuse.Refusing, Stamp: terms.Enrolment, FromMs: atMs, ToMs: atMs + lifeMs})
	}
	s, x := New(terms, 1), NewExcuser(record).For(terms.Region, terms.Enrolment)
	assert.False(t, s.Standing(10*hourMs, x).Flagged())
	assert.True(t, s.Standing(11*hourMs, x).Flagged())
}

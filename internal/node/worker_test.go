package node

import (
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestAWorkerKnowsTheVerifiersDateFromNewsThatHasWaited(t *testing.T) {
	const dateMs, hourMs = 1e12, 3600e3
	encoded, err := json.Marshal(news{DateMs: dateMs, At: time.Now().Add(-time.Hour)})
	require.NoError(t, err)
	told, err := hear(jsontext.NewDecoder(bytes.NewReader(encoded)))
	require.NoError(t, err)
	var w worker
	w.latest.Store(told)
	_, err = w.noLater(dateMs + hourMs)
	require.NoError(t, err)
	theirs, err := w.noLater(dateMs + 2*hourMs)
	require.ErrorContains(t, err, "ahead")
	assert.InDelta(t, dateMs+hourMs, theirs, hourMs/10)
}

func TestAWorkerThatIsToldOfTooFewVerifiersStillRefusesAFutureDate(t *testing.T) {
	const dateMs, hourMs = 1e12, 3600e3
	var w worker
	w.latest.Store(&news{LatestMs: dateMs, At: time.Now().Add(-time.Hour)})
	_, err := w.noLater(dateMs + hourMs)
	require.NoError(t, err)
	_, err = w.noLater(dateMs + 2*hourMs)
	require.ErrorContains(t, err, "ahead")
}

type ignoredMarks struct{}

func (ignoredMarks) Mark() []byte   { return nil }
func (ignoredMarks) Require([]byte) {}

func TestAWorkerWaitsForLaterNewsWhateverTheClockSays(t *testing.T) {
	for _, step := range []time.Duration{-time.Hour, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var w worker
			var answers answers
			w.latest.Store(new(news))
			heard, told := io.Pipe()
			defer told.Close()
			go w.follow(jsontext.NewDecoder(heard), &answers, ignoredMarks{}) //nolint:errcheck // it ends with the pipe
			var returned bool
			go func() {
				w.awaitMarks(t.Context())
				returned = true
			}()
			tell := func(absent bool) bool {
				synctest.Wait()
				require.NoError(t, json.MarshalWrite(told, news{Answers: answers.count.Load(), Absent: absent, At: time.Now().Add(step)}))
				time.Sleep(newsEvery)
				synctest.Wait()
				return returned
			}
			require.False(t, tell(false), "this may have been written before the wait began")
			require.False(t, tell(true))
			require.True(t, tell(false))
		})
	}
}

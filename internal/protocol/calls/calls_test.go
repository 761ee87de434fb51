package calls_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/calls"
)

func FuzzALineThatIsReadMeansTheSameWhenWrittenAgain(f *testing.F) {
	for _, seed := range []string{"ask 1 {\"a\": 1}\n", "ok 9007199254740991 {}", "ok 9007199254740992 {}", "ask -1 {}", "ask 1", " 1 ", "\n"} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, message []byte) {
		for line := range bytes.Lines(message) {
			word, id, body, err := calls.Parse(line)
			if err != nil {
				continue
			}
			require.Less(t, id, uint64(1<<53))
			sameWord, sameID, sameBody, err := calls.Parse(calls.Append(nil, string(word), id, body))
			require.NoError(t, err)
			require.Equal(t, []any{string(word), id, string(body)}, []any{string(sameWord), sameID, string(sameBody)})
		}
	})
}

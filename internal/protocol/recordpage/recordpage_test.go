package recordpage_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/protocol/recordpage"
)

func FuzzDecode(f *testing.F) {
	page := &api.RecordPage{Next: 9, More: true, Records: []api.Record{
		{Seq: 1, SavedMs: 18e11, Chain: "ab", Body: []byte("one")},
		{Seq: 18e14, SavedMs: 5, Chain: "cd", Body: []byte("two"), Redacted: &api.Redaction{By: "key", Token: "token"}},
	}}
	encoded, err := recordpage.Encode(page)
	require.NoError(f, err)
	decoded, err := recordpage.Decode(encoded)
	require.NoError(f, err)
	require.Equal(f, page, decoded)
	for size := range encoded {
		_, err = recordpage.Decode(encoded[:size])
		require.Error(f, err)
	}
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if page, err := recordpage.Decode(encoded); err == nil {
			require.LessOrEqual(t, len(page.Records), len(encoded))
		}
	})
}

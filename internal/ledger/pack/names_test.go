package pack

import (
	"bytes"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// The chain covers neither, and a verdict that is stored whole has both beside it.
func TestAChangedIDOrSubjectIsFound(t *testing.T) {
	t.Parallel()
	verdicts := records(t, 3)
	b, info := write(t, verdicts)
	honest, err := open(b, info)
	require.NoError(t, err)
	for name, change := range map[string]func(*Verdict){
		"id":      func(v *Verdict) { v.ID[20]++ },
		"subject": func(v *Verdict) { v.Subject = "another" },
	} {
		changed := slices.Clone(verdicts)
		change(&changed[1])
		var file bytes.Buffer
		w := NewWriter(&file)
		w.writePart(encodeBlock(changed))
		for _, p := range honest.parts[1:] {
			w.writePart(b[p.offset : p.offset+p.size])
		}
		w.dir.blocks, w.dir.idPages = honest.blocks, honest.idPages
		_, err := w.end()
		require.NoError(t, err)
		r, err := open(file.Bytes(), info)
		require.NoError(t, err)
		_, err = r.Find(verdicts[1].ID)
		require.ErrorIs(t, err, ErrAltered, name)
	}
}

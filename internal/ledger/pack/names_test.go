package pack

import (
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
		r, err := open(withPart(t, b, honest, 0, encodeBlock(changed, false)), info)
		require.NoError(t, err)
		_, err = r.Find(verdicts[1].ID)
		require.ErrorIs(t, err, ErrAltered, name)
	}
}

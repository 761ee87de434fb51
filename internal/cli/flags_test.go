package cli

import (
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestATimeThatIsGivenIsNeverTakenForNone(t *testing.T) {
	parse := func(args ...string) (to time.Time) {
		flags := pflag.NewFlagSet("", pflag.ContinueOnError)
		timeFlag(flags, &to, "to", "")
		require.NoError(t, flags.Parse(args))
		return to
	}
	assert.True(t, parse().IsZero())
	assert.Equal(t, time.Date(2027, 1, 31, 0, 0, 0, 0, time.UTC), parse("--to", "2027-01-31"))
	for _, first := range []string{"0001-01-01", "0001-01-01T00:00:00Z", "0001-01-01T01:00:00+01:00"} {
		assert.False(t, parse("--to", first).IsZero(), first)
		assert.Equal(t, 1, parse("--to", first).Year(), first)
	}
}

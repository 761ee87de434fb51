package cli

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNumbersInFlagsAreDecimal(t *testing.T) {
	command, _, err := new(app).root().Find([]string{"tenants", "set"})
	require.NoError(t, err)
	for given, want := range map[string]string{"030": "30", "0365": "365", "09": "9", "000": "0"} {
		require.NoError(t, command.Flags().Set("retention-days", given))
		require.Equal(t, want, command.Flag("retention-days").Value.String())
	}
	require.ErrorContains(t, command.Flags().Set("retention-days", "0x1e"), "decimal")
}

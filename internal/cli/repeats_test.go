package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
)

func TestAFlagThatHoldsOneValueIsNotGivenTwo(t *testing.T) {
	t.Setenv("REGIONCHECK_URL", "")
	for line, twice := range map[string]string{
		"fleet statement --label a --label b":                   "--label",
		"--tenant a audit export out --tenant=b":                "--tenant",
		"region inspect - --contains 1,1 --contains 2,2":        "--contains",
		"region inspect - --json --json=false":                  "--json",
		"audit compare --from 2027-01-01 --from 2027-01-02":     "--from",
		"tenants set a --retention-days 1 --retention-days 2":   "--retention-days",
		"verifiers add a --position 1,1 --position 2,2":         "--position",
		"region inspect - --layer a --layer a --json --json":    "",
		"region inspect - --where a=1 --where a=2":              "",
		"check US-CO --waive anchor --waive survive_liar":       "",
		"plan US-CO --weight US-CO=1 --weight US-WY=2":          "",
		"__complete region inspect --layer a --wh":              "",
		"check US-CO --subject --context --context a":           "",
		"audit feed --cursor a -- cat --cursor b --cursor c -x": "",
	} {
		var out bytes.Buffer
		code := Run(t.Context(), strings.Fields(line), strings.NewReader(""), &out, &out)
		if twice == "" {
			assert.NotContains(t, out.String(), "twice", line)
			assert.NotContains(t, out.String(), "unknown", line)
		} else {
			assert.Equal(t, exitUsage, code, line)
			assert.Contains(t, out.String(), twice+" is given twice", line)
		}
	}
}

func TestEveryFlagWhoseHelpSaysRepeatCanBeRepeated(t *testing.T) {
	var visit func(*cobra.Command)
	visit = func(command *cobra.Command) {
		command.Flags().VisitAll(func(flag *pflag.Flag) {
			if strings.Contains(flag.Usage, "be repeated") || strings.Contains(flag.Usage, "repeat it") {
				assert.NoError(t, refuseRepeatedFlags(command, []string{"--" + flag.Name + "=a", "--" + flag.Name + "=b"}), command.CommandPath())
			}
		})
		for _, child := range command.Commands() {
			visit(child)
		}
	}
	visit(new(app).root())
}

package cli

import (
	"errors"
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

var decimalNumber = regexp.MustCompile(`^([-+]?)0*([0-9]+)$`)

// A decimalFlag is an integer flag that reads 030 as thirty. Left to itself, pflag takes that for octal.
type decimalFlag struct{ pflag.Value }

func (f decimalFlag) Set(text string) error {
	parts := decimalNumber.FindStringSubmatch(text)
	if parts == nil {
		return errors.New("it is not a whole number in decimal")
	}
	return f.Value.Set(parts[1] + parts[2])
}

// readDecimal makes every integer flag of a command, and of those under it, a decimalFlag.
func readDecimal(command *cobra.Command) {
	wrap := func(flag *pflag.Flag) {
		if kind := strings.TrimRight(flag.Value.Type(), "0123456789"); kind == "int" || kind == "uint" {
			flag.Value = decimalFlag{flag.Value}
		}
	}
	command.Flags().VisitAll(wrap)
	command.PersistentFlags().VisitAll(wrap)
	for _, child := range command.Commands() {
		readDecimal(child)
	}
}

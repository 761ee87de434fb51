package cli

import (
	"crypto/ed25519"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/pki/sig"
)

func (a *app) keygenCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "keygen FILE",
		Short:   "Make a subject's key, and print its public half",
		Long:    "Make a subject's Ed25519 key in FILE, unless there is one, and print its public half.",
		Example: `  regioncheck keygen subject.key`,
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			key, err := keyfile.EnsureEd25519(args[0])
			if err != nil {
				return err
			}
			public := sig.NewSigner(key).Public().String()
			return a.print(cmd, map[string]string{"subject_key": public}, func(w io.Writer) { fmt.Fprintln(w, public) })
		},
	}
}

// subjectKey reads the key in file, or with no file makes one for a single use.
func subjectKey(file string) (ed25519.PrivateKey, error) {
	if file != "" {
		return keyfile.ReadEd25519(file)
	}
	_, key, err := ed25519.GenerateKey(nil)
	return key, err
}

package cli

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/spf13/cobra"

	"regioncheck/client/operator"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/pki/keyring"
)

func readRecoveryKey(cmd *cobra.Command, file string) (keyring.RecoverySecret, error) {
	text, err := readSecret(cmd, file, "")
	if err != nil {
		return "", err
	}
	secret, err := keyring.ParseRecoverySecret(text)
	if err != nil {
		return "", fmt.Errorf("%s: %w", file, err)
	}
	return secret, nil
}

func (a *app) keysRecoveryCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "recovery FILE",
		Short: "Set or replace the recovery key",
		Long: `Make the key in FILE the cluster's recovery key, after making one there if there is no such file.
Keep it offline. The archive's backup follows it, but a backup folder opens only with the key of its last run.`,
		Example: "  regioncheck keys recovery recovery-2.key",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			secret, err := readRecoveryKey(cmd, args[0])
			if errors.Is(err, fs.ErrNotExist) {
				secret, err = install.WriteRecoveryKey(args[0])
			}
			if err != nil {
				return err
			}
			public, err := secret.Public()
			if err != nil {
				return err
			}
			if err := service.SetRecoveryKey(cmd.Context(), *public); err != nil {
				return err
			}
			return a.say(cmd, map[string]string{"recovery_key": public.ID()},
				"The recovery key is %s. Keep %s offline, and bring any backup folder up to date.", public.ID(), args[0])
		}),
	}
}

func (a *app) apiKeysRecoverCommand() *cobra.Command {
	var keyFile string
	command := &cobra.Command{
		Use:     "recover --recovery-key FILE",
		Short:   "Replace a lost admin key",
		Long:    "Create an admin key and print it once. This needs the recovery key, and no API key. Then revoke the lost one.",
		Example: "  (umask 077; regioncheck api-keys recover --recovery-key recovery.key > admin-2.key)",
		Args:    cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			secret, err := readRecoveryKey(cmd, keyFile)
			if err != nil {
				return err
			}
			// The environment may still name the file of the key that was lost.
			service, err := a.clientWith(cmd, "")
			if err != nil {
				return err
			}
			defer service.Close()
			key, err := operator.For(service).RecoverAdminKey(cmd.Context(), secret.Proof())
			if err != nil {
				return err
			}
			return a.printSecret(cmd, key, key.Secret, "Created admin key %s. It cannot be shown again.", key.ID)
		},
	}
	command.Flags().StringVar(&keyFile, "recovery-key", "", "file of the recovery key, or - for standard input")
	needFlags(command, "recovery-key")
	return command
}

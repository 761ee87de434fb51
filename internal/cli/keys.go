package cli

import (
	"cmp"
	"crypto/ed25519"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client/operator"
	"regioncheck/internal/pki/keyfile"
	"regioncheck/internal/pki/sig"
)

func (a *app) keysCommand() *cobra.Command {
	command := parent("keys", "List, rotate and revoke the keys that coordinators share",
		a.keysListCommand(), a.keysStageCommand(), a.keysRotateCommand(), a.keysRevokeCommand(), a.keysEndorseCommand(),
		a.keysRecoveryCommand(), a.keysCACommand())
	command.Long = `List, rotate and revoke the keys that coordinators share. There are three kinds:

  sealing    seals challenge tokens
  signing    signs verdicts, and is endorsed by the audit key
  authority  issues the nodes' certificates

A key is staged, then active, then retired, and is accepted in all three states. A revoked one is not.`
	return command
}

var keyKinds = []string{string(api.KeySealing), string(api.KeySigning), string(api.KeyAuthority)}

func (a *app) keysListCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "list",
		Short:   "List the shared keys",
		Example: "  regioncheck keys list",
		Args:    cobra.NoArgs,
		RunE: showing(a, (*operator.Client).Keyring, func(w io.Writer, ring api.Keyring) {
			fmt.Fprintln(w, "ID\tKIND\tSTATE\tCREATED")
			for _, key := range ring.Keys {
				fmt.Fprintf(w, "%s\t%s\t%s\t%s\n", key.ID, key.Kind, key.State, timeCell(key.CreatedAt))
			}
			fmt.Fprintf(w, "\nAudit key: %s\n", ring.AuditKey)
			fmt.Fprintf(w, "Recovery key: %s\n", cmp.Or(ring.RecoveryKey, "none; make one with 'regioncheck keys recovery FILE'"))
		}),
	}
}

func (a *app) sayKey(cmd *cobra.Command, key api.Key) error {
	return a.say(cmd, key, "The %s key %s is %s.", key.Kind, key.ID, key.State)
}

func (a *app) keysStageCommand() *cobra.Command {
	return &cobra.Command{
		Use:       "stage KIND",
		Short:     "Add a key that is accepted but not used yet",
		Example:   "  regioncheck keys stage authority && regioncheck keys ca > new-ca.pem",
		ValidArgs: keyKinds,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			key, err := service.StageKey(cmd.Context(), api.KeyKind(args[0]))
			if err != nil {
				return err
			}
			return a.sayKey(cmd, key)
		}),
	}
}

func (a *app) keysRotateCommand() *cobra.Command {
	var auditKeyFile string
	var force bool
	command := &cobra.Command{
		Use:   "rotate KIND",
		Short: "Put a new key to use, and retire the old one",
		Long: `Stage a new key unless one is staged, wait until everyone who must know it does, and put it to use.
If it is interrupted, run it again.

  sealing    takes 6 seconds
  signing    needs --audit-key, and takes the 5 minutes for which tenants may cache published keys
  authority  must be staged first, and "keys ca" given to every client; waits for every node`,
		Example:   "  regioncheck keys rotate sealing\n  regioncheck keys rotate signing --audit-key audit.key",
		ValidArgs: keyKinds,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			key, err := stageForRotation(cmd, service, api.KeyKind(args[0]), auditKeyFile)
			if err != nil {
				return err
			}
			id := key.ID
			err = patiently(cmd, func() (err error) {
				key, err = service.ActivateKey(cmd.Context(), id, force)
				return err
			})
			if err != nil {
				return err
			}
			return a.sayKey(cmd, key)
		}),
	}
	command.Flags().StringVar(&auditKeyFile, "audit-key", "", "file of the private audit key, which endorses a signing key; it is not sent")
	command.Flags().BoolVar(&force, "force", false, "do not wait, as after a leak; for an authority, skip only verifiers that are down")
	addPatienceFlag(command)
	return command
}

func stageForRotation(cmd *cobra.Command, service *operator.Client, kind api.KeyKind, auditKeyFile string) (api.Key, error) {
	ring, err := service.Keyring(cmd.Context())
	if err != nil {
		return api.Key{}, err
	}
	staged := slices.ContainsFunc(ring.Keys, func(k api.Key) bool { return k.Kind == kind && k.State == api.KeyStaged })
	switch {
	case kind == api.KeyAuthority && !staged:
		return api.Key{}, errors.New(`clients must trust a new authority before it is used: run "keys stage authority", and give them "keys ca"`)
	case kind != api.KeySigning:
		return service.StageKey(cmd.Context(), kind)
	case auditKeyFile == "":
		return api.Key{}, usageErrorf("a signing key needs the endorsement of --audit-key")
	}
	auditKey, err := keyfile.ReadEd25519(auditKeyFile)
	if err != nil {
		return api.Key{}, err
	}
	if sig.NewSigner(auditKey).Public().String() != ring.AuditKey {
		return api.Key{}, fmt.Errorf("%s is not this cluster's audit key, %s", auditKeyFile, ring.AuditKey)
	}
	key, err := service.StageKey(cmd.Context(), kind)
	if err != nil {
		return key, err
	}
	return key, service.Endorse(cmd.Context(), endorsements(auditKey, key))
}

func endorsements(auditKey ed25519.PrivateKey, keys ...api.Key) api.Endorsements {
	made := api.Endorsements{AuditKey: sig.NewSigner(auditKey).Public().String(), Signatures: map[string]api.Bytes{}}
	for _, key := range keys {
		if key.Kind == api.KeySigning && key.State != api.KeyRevoked {
			made.Signatures[key.ID] = ed25519.Sign(auditKey, api.EndorsedMessage(key.Public))
		}
	}
	return made
}

func (a *app) keysEndorseCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "endorse FILE",
		Short: "Change the audit key",
		Long: `Make the key in FILE the audit key, by endorsing with it every signing key that is not revoked.
Auditors pin the new key for new exports, and keep the old one for those that they hold,
unless a signing key that it endorsed has leaked.`,
		Example: "  regioncheck keygen new-audit.key && regioncheck keys endorse new-audit.key",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			auditKey, err := keyfile.ReadEd25519(args[0])
			if err != nil {
				return err
			}
			ring, err := service.Keyring(cmd.Context())
			if err != nil {
				return err
			}
			made := endorsements(auditKey, ring.Keys...)
			if err := service.Endorse(cmd.Context(), made); err != nil {
				return err
			}
			return a.say(cmd, made, "The audit key is %s.", made.AuditKey)
		}),
	}
}

// stillEndorsed names the step that a signing key's revocation cannot take itself. Nothing that the service does reaches an offline check.
const stillEndorsed = `An export or statement that a revoked signing key signs still verifies with the audit key that endorsed it.
If the signing key has leaked, replace the audit key with "keys endorse", and have auditors discard the old one.`

func (a *app) keysRevokeCommand() *cobra.Command {
	var force bool
	command := &cobra.Command{
		Use:   "revoke ID",
		Short: "Stop accepting a key that is no longer in use",
		Long: `Stop accepting a key that is no longer in use, once nothing depends on it.

A retired signing key needs --force, because the tokens that it signed stop verifying.
The verdicts themselves are not lost: read again, they come signed with the active key.

` + stillEndorsed,
		Example: "  regioncheck keys revoke 9c41e07b",
		Args:    cobra.ExactArgs(1),
		RunE: a.operating(func(cmd *cobra.Command, args []string, service *operator.Client) error {
			var key api.Key
			err := patiently(cmd, func() (err error) {
				key, err = service.RevokeKey(cmd.Context(), args[0], force)
				return err
			})
			if err != nil {
				return err
			}
			if key.Kind == api.KeySigning {
				fmt.Fprintln(cmd.ErrOrStderr(), stillEndorsed)
			}
			return a.sayKey(cmd, key)
		}),
	}
	command.Flags().BoolVar(&force, "force", false, "revoke it at once; for an authority, skip only verifiers that are down")
	addPatienceFlag(command)
	return command
}

func (a *app) keysCACommand() *cobra.Command {
	return &cobra.Command{
		Use:     "ca",
		Short:   "Print the authorities that clients should trust, as PEM",
		Example: "  regioncheck keys ca > new-ca.pem && mv new-ca.pem ca.pem",
		Args:    cobra.NoArgs,
		RunE: a.operating(func(cmd *cobra.Command, _ []string, service *operator.Client) error {
			ring, err := service.Keyring(cmd.Context())
			if err != nil {
				return err
			}
			var bundle []byte
			for _, key := range ring.Keys {
				if key.Kind == api.KeyAuthority && key.State != api.KeyRevoked {
					bundle = append(bundle, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: key.Public})...)
				}
			}
			return a.print(cmd, map[string]string{"pem": string(bundle)}, func(w io.Writer) { _, _ = w.Write(bundle) })
		}),
	}
}

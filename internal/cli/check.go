package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"fmt"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/pki/sig"
)

func (a *app) checkCommand() *cobra.Command {
	var ask api.Ask
	var keyFile string
	var hint pointFlag
	command := &cobra.Command{
		Use:   "check REGION",
		Short: "Check whether this machine is inside a region",
		Long: `Ask for a challenge, let its verifiers time this machine, and print the saved verdict.
With no hint it may check a second time, aimed by the first. The exit code is 0 only for CONFIRMED.`,
		Example: `  regioncheck check US-OH --subject alice --hint 39.96,-83.00
  regioncheck check DE --key server.key --json`,
		Args: cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			key, err := subjectKey(keyFile)
			if err != nil {
				return err
			}
			ask.Region, ask.Hint, ask.SubjectKey = args[0], (*api.Point)(hint.point), sig.NewSigner(key).Public().String()
			verdict, err := service.Check(cmd.Context(), ask, func(_ context.Context, challenge *api.Challenge) (api.Submission, error) {
				return a.prove(cmd, challenge, key)
			})
			if err != nil {
				return err
			}
			return a.answer(cmd, service, verdict)
		}),
	}
	flags := command.Flags()
	flags.StringVar(&ask.Subject, "subject", "cli", "the tenant's name for whoever is checked")
	flags.StringVar(&keyFile, "key", "", "the subject's private key, from 'regioncheck keygen'; default: a new one")
	flags.Var(&hint, "hint", "where the subject probably is; it steers only which verifiers are picked")
	flags.StringVar(&ask.Context, "context", "", "text that ties the verdict to one purpose")
	flags.StringSliceVar((*[]string)(&ask.ExpectAddress), "expect-address", nil, "IP addresses or prefixes that must hold what each verifier sees")
	flags.StringVar(&ask.Data, "commitment", "", "also prove the data that has this commitment, from 'regioncheck data commit'")
	a.addDataFlag(command)
	addPolicyFlags(command, &ask.Policy)
	return command
}

func (a *app) proveCommand() *cobra.Command {
	var keyFile string
	command := &cobra.Command{
		Use:   "prove CHALLENGE_FILE",
		Short: "Answer a challenge that a tenant has asked for",
		Long: `Let a challenge's verifiers time this machine, submit their reports, and print the saved verdict.
It needs no API key. With - the challenge is read from standard input.
The exit code is 0 only for CONFIRMED.`,
		Example: `  regioncheck prove challenge.json --key subject.key`,
		Args:    cobra.ExactArgs(1),
		RunE: a.connected(func(cmd *cobra.Command, args []string, service *client.Client) error {
			key, err := subjectKey(keyFile)
			if err != nil {
				return err
			}
			var challenge api.Challenge
			if err := readJSON(cmd, args[0], &challenge); err != nil {
				return err
			}
			if challenge.Token == "" {
				return fmt.Errorf("%s holds no challenge", args[0])
			}
			submission, err := a.prove(cmd, &challenge, key)
			if err != nil {
				return err
			}
			verdict, err := service.Submit(cmd.Context(), submission)
			if err != nil {
				return err
			}
			return a.answer(cmd, service, verdict)
		}),
	}
	command.Flags().StringVar(&keyFile, "key", "", "the private key that the challenge was issued for")
	a.addDataFlag(command)
	needFlags(command, "key")
	return command
}

func (a *app) prove(cmd *cobra.Command, challenge *api.Challenge, key ed25519.PrivateKey) (api.Submission, error) {
	reports, err := a.measure(cmd.Context(), cmd, challenge, key, func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), "regioncheck:", err) })
	return api.Submission{Token: challenge.Token, Reports: reports, WithEvidence: true}, err
}

// answer prints a verdict, and returns errNo unless it is CONFIRMED.
func (a *app) answer(cmd *cobra.Command, service *client.Client, verdict *api.Verdict) error {
	return cmp.Or(a.printVerdict(cmd, service, verdict), noUnless(verdict.Outcome == api.Confirmed))
}

package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/spf13/cobra"

	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/internal/protocol/tree"
)

func (a *app) auditCheckpointCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "checkpoint",
		Short: "Print a signed checkpoint of a tenant's log",
		Long: `Print a signed checkpoint of a tenant's log. It shows only how many verdicts there are, so it can be
given to others. They can hold any later export or extract to it, with 'regioncheck verify --kept'.`,
		Example: `  regioncheck audit checkpoint > monday.checkpoint`,
		Args:    cobra.NoArgs,
		RunE: a.connected(func(cmd *cobra.Command, _ []string, service *client.Client) error {
			checkpoint, err := service.Checkpoint(cmd.Context())
			if err != nil {
				return err
			}
			return a.print(cmd, checkpoint, func(w io.Writer) { fmt.Fprint(w, checkpoint.Note) })
		}),
	}
}

func (a *app) auditProveCommand() *cobra.Command {
	return &cobra.Command{
		Use:   "prove FILE FILE",
		Short: "Print the proof that two exports, extracts or checkpoints are of one history",
		Long: `Print the proof that two exports, extracts or checkpoints are of one history, for
'regioncheck verify --proof'. It shows no verdict. The exit code is 3 if they are not.`,
		Example: `  regioncheck audit prove monday.checkpoint alice.jsonl > proof.json`,
		Args:    cobra.ExactArgs(2),
		RunE: a.connected(func(cmd *cobra.Command, files []string, service *client.Client) (err error) {
			var signed [2]string
			for i, file := range files {
				if signed[i], err = readKept(cmd, file); err != nil {
					return err
				} else if !tree.IsCheckpoint(signed[i]) {
					return fmt.Errorf("%s has no checkpoint: give it as --kept for an export that holds its last verdict", file)
				}
			}
			proof, err := evidence.Link(cmd.Context(), service, signed[0], signed[1])
			if errors.Is(err, evidence.ErrFork) {
				fmt.Fprintln(cmd.ErrOrStderr(), "NO PROOF:", err)
				return errNo
			} else if err != nil {
				return err
			}
			encoded, err := json.Marshal(proof)
			if err == nil {
				_, err = fmt.Fprintf(cmd.OutOrStdout(), "%s\n", encoded)
			}
			return err
		}),
	}
}

// readKept reads a checkpoint or a token from a file that holds it alone, as JSON, or in an export.
func readKept(cmd *cobra.Command, file string) (string, error) {
	if export, err := os.Open(file); err == nil {
		defer func() { _ = export.Close() }()
		opening := make([]byte, 32)
		if _, _ = export.ReadAt(opening, 0); bytes.Contains(opening, []byte(`"export"`)) {
			kept, err := evidence.KeptOf(export)
			if err != nil {
				return "", fmt.Errorf("%s: %w", file, err)
			}
			return kept, nil
		} else if evidence.IsStatement(opening) {
			return keptOfStatement(export)
		}
	}
	text, err := readText(cmd, file)
	if err != nil {
		return "", err
	}
	kept := strings.TrimSpace(strings.ReplaceAll(string(text), "\r\n", "\n"))
	if tree.IsCheckpoint(kept) {
		return kept + "\n", nil
	} else if !strings.HasPrefix(kept, "{") {
		return kept, nil
	}
	var signed struct {
		Note     string `json:"note"`
		Token    string `json:"token"`
		Redacted struct {
			Token string `json:"token"`
		} `json:"redacted"`
	}
	if err := json.Unmarshal(text, &signed); err != nil {
		return "", fmt.Errorf("%s: %w", file, err)
	}
	return signed.Note + cmp.Or(signed.Token, signed.Redacted.Token), nil
}

package cli

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/evidence"
	"regioncheck/internal/pki/keyfile"
)

const incomplete = "This extract has no manifest, so it cannot prove that it is complete: verdicts may have been taken out."

// selectors are the flags that make an export an extract.
var selectors = []string{"subject", "region", "context", "label", "from", "to"}

func selection(q api.AuditQuery, challenge string) evidence.Selection {
	return evidence.Selection{
		Subject: q.Subject, Region: q.Region, Context: q.Context, Label: q.Label, From: q.From, To: q.To, After: q.After, Challenges: strings.Fields(challenge),
	}
}

func (a *app) extract(cmd *cobra.Command, service *client.Client, path string, selected evidence.Selection, table bool) error {
	write, caveat := evidence.Extract, incomplete+" 'regioncheck verify' needs --allow-incomplete for it."
	if table {
		write, caveat = evidence.WriteCSV, "A table has no evidence, so it cannot be verified."
	}
	var done evidence.Extracted
	report := progress(cmd)
	err := intoNewFile(path, func(file io.Writer) (err error) {
		done, err = write(cmd.Context(), service, file, evidence.ExtractOptions{Selection: selected, Progress: func(n int) { report("found %d verdicts", n) }})
		return err
	})
	if err != nil {
		return err
	}
	if done.Complete {
		caveat = "The service signed that its search found no others. Check that with 'regioncheck verify'."
	}
	if done.Verdicts == 0 {
		caveat = "Subjects, regions and contexts must match exactly, capitals included, and a date is in UTC."
	}
	if !done.EndedEarly.IsZero() {
		selected.To = time.Time{}
		caveat += fmt.Sprintf("\nThe period has not ended, so the extract ends at the service's time, %s.", timeCell(done.EndedEarly))
	}
	return a.print(cmd, done, func(w io.Writer) {
		fmt.Fprintf(w, "%s holds %d of %s's verdicts%s\n%s\n", path, done.Verdicts, done.Tenant, describeSelection(selected), caveat)
	})
}

// intoNewFile has write fill a file that does not exist yet. It gets its name only once it is whole, since a table that is cut short would look whole.
func intoNewFile(path string, write func(io.Writer) error) error {
	if _, err := os.Lstat(path); err == nil {
		return nameTaken(path)
	}
	file, err := os.CreateTemp(filepath.Dir(path), filepath.Base(path)+".*.part")
	if err != nil {
		return err
	}
	if err = errors.Join(write(file), file.Sync(), file.Close()); err == nil {
		err = renameToNew(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return nil
}

// renameToNew takes the name first, since a rename would replace a file that another run has made meanwhile.
func renameToNew(from, to string) error {
	empty, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) {
		return nameTaken(to)
	} else if err != nil {
		return err
	}
	if err = errors.Join(empty.Close(), os.Rename(from, to)); err != nil {
		return errors.Join(err, os.Remove(to))
	}
	return keyfile.SyncDir(filepath.Dir(to))
}

func nameTaken(path string) error {
	return fmt.Errorf("%s exists, and an extract or a table needs a new file: name another", path)
}

func describeSelection(s evidence.Selection) (text string) {
	add := func(given bool, format string, value any) {
		if given {
			text += fmt.Sprintf(format, value)
		}
	}
	add(s.Subject != "", ", of the subject %q", s.Subject)
	add(s.Region != "", ", about the region %q", s.Region)
	add(s.Context != "", ", with the context %q", s.Context)
	add(s.Label != "", ", of the servers while they had the label %q", s.Label)
	add(!s.From.IsZero(), ", from %s", timeCell(s.From))
	add(!s.To.IsZero(), ", before %s", timeCell(s.To))
	add(s.After != 0, ", after verdict %d", s.After)
	add(len(s.Challenges) > 0, ", of the challenges that were named (%d)", len(s.Challenges))
	return text
}

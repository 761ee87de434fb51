package cli

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"regioncheck/internal/ledger/archive"
	"regioncheck/internal/ledger/backup"
)

func (a *app) backupCheckCommand() *cobra.Command {
	var address, part, progressFile string
	command := &cobra.Command{
		Use:   "check FOLDER",
		Short: "Read a whole backup against its checksums",
		Long: `Read a whole backup against its checksums. With --archive it also reads every archived pack that a restore needs,
32 at a time. It exits with 3 if no leader confirmed the backup's last run.

Share a large archive among machines or nights with --part. With --resume, a check that is stopped or fails goes on
where it was when it is run again. The file is deleted once the check has passed.`,
		Example: "  regioncheck backup check /mnt/backup/ledger --archive https://s3.example.com/verdicts --part 3/8 --resume part-3.txt",
		Args:    cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			checked, err := checkBackup(cmd, args[0], address, part, progressFile)
			switch {
			case err != nil:
				return err
			case doubtAbout(checked) != nil:
				return cmp.Or(a.say(cmd, checked, "Its %d entries are undamaged.", checked.Entries), doubtAbout(checked))
			case checked.Unread > 0:
				return a.say(cmd, checked, "The folder is good, but a restore also needs %d packs in the archive. Add --archive to check those.", checked.Unread)
			case part != wholeCheck:
				return a.say(cmd, checked, "The log is good, and so is part %s of the packs.", part)
			}
			return a.say(cmd, checked, "All %d entries are good.", checked.Entries)
		},
	}
	command.Flags().StringVar(&address, "archive", "", "`URL` of the replicas' archive, if they have one")
	command.Flags().StringVar(&part, "part", wholeCheck, "read only part `K/N` of the packs")
	command.Flags().StringVar(&progressFile, "resume", "", "note the packs that are good in this `FILE`, and skip those that it has")
	return command
}

// doubtAbout says why an undamaged backup may lack verdicts, if it may.
func doubtAbout(checked backup.Checked) error {
	switch {
	case len(checked.Faults) > 0:
		return &exitError{code: exitNo, message: cutShortAdvice(checked.Faults)}
	case checked.Source == backup.FromNowhere:
		return &exitError{code: exitNo, message: unfinishedAdvice}
	case checked.Source == backup.FromUnknown:
		return errLeaderless
	}
	return nil
}

const wholeCheck = "1/1"

func checkBackup(cmd *cobra.Command, dir, address, part, progressFile string) (backup.Checked, error) {
	var k, n uint64
	if _, err := fmt.Sscanf(part+"\n", "%d/%d\n", &k, &n); err != nil || k < 1 || k > n {
		return backup.Checked{}, usageErrorf("--part is K/N, with K from 1 to N, and not %q", part)
	}
	bucket, err := archive.New(address)
	if err != nil {
		return backup.Checked{}, err
	}
	share := backup.Share{Part: k - 1, Parts: n}
	report := progress(cmd)
	check := func() (backup.Checked, error) {
		return backup.CheckShare(cmd.Context(), vfs.Default, dir, bucket, share,
			func(done, total uint64) { report("checked %d of %d entries", done, total) },
			func(done, total uint64) { report("checked %d of %d packs", done, total) })
	}
	if progressFile == "" {
		return check()
	}
	file, good, err := openCheckProgress(progressFile, fmt.Sprintf("regioncheck backup check 1 %q %q %s\n", dir, address, part))
	if err != nil {
		return backup.Checked{}, err
	}
	share.Record, share.Good = file, good
	checked, err := check()
	if err = errors.Join(err, file.Close()); err != nil {
		return checked, err
	}
	return checked, os.Remove(progressFile)
}

// openCheckProgress opens a file that has a heading, and then names of packs. It is never synced: a name that is lost or torn is read again.
func openCheckProgress(path, heading string) (file *os.File, good map[string]bool, _ error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) || err == nil && len(content) == 0 {
		content = []byte(heading)
		err = os.WriteFile(path, content, 0o600)
	}
	if err != nil {
		return nil, nil, err
	}
	names, ours := strings.CutPrefix(string(content), heading)
	if !ours {
		return nil, nil, usageErrorf("%s is not from a check of this folder, archive and part: name another file", path)
	}
	good = map[string]bool{}
	for name := range strings.FieldsSeq(names) {
		good[name] = true
	}
	file, err = os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	return file, good, err
}

package cli

import (
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/ledger/backup"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
	"regioncheck/internal/ledger/replica"
	"regioncheck/internal/ledger/store"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
	"regioncheck/internal/worker/removal"
)

// lossFlags are what restore and recover are told of erasures and of loss.
type lossFlags struct {
	// learners are set by a restore, and name the replicas that have yet to copy it.
	learners []string

	lists                []string
	accept, erasuresOnly bool
	// withoutLists names the replicas whose lists the operator has said are lost.
	withoutLists []string
	stopped      saidStopped
	// without is only restore's, since recover gives up every coordinator.
	without        givenUp
	archiveAddress string
	// archive is what check has made of that.
	archive pack.Archive
	// open and authorityFile are only recover's, which may have no credentials to verify the archive's list with.
	open          func(*keyring.Encrypted) (*keyring.Keys, error)
	authorityFile string
	// keyrings are those that fetch has found in the archive.
	keyrings []*keyring.Encrypted
	// keyReplaced says that the recovery key does not open the last of those.
	keyReplaced bool
	// unverified describes what check has found wrong with that list.
	unverified []string
	// short is what check has found the backup to lack.
	short backup.Shortfall
	// onlyBackups says that check found no replica's list later than the backup.
	onlyBackups bool
	// nodes are what check has found of them in the lists.
	nodes enrol.ListedNodes
	// inForce are the listed changes that no earlier restore has left out, and so those that the running nodes have heard of.
	inForce []entry.Lasting
}

func (f *lossFlags) add(command *cobra.Command) {
	command.Flags().StringArrayVar(&f.lists, "erasures", nil, "`FILE`: a node's "+store.NoteFile+"; give it for each replica")
	command.Flags().StringVar(&f.archiveAddress, "archive", "", "`URL` of the replicas' archive, if they have one, which has a list too")
	command.Flags().BoolVar(&f.erasuresOnly, "erasures-only", false, "apply only the lists' erasures, to undo an intruder's changes; revocations and holds are then lost too")
	command.Flags().BoolVar(&f.accept, "accept-loss", false, "give up what a run without this flag names: verdicts that the backup lacks or cannot confirm, and replicas' lists")
	command.Flags().StringSliceVar(&f.withoutLists, "without-list", nil, "`NAME` of a replica whose list is lost; erasures and revocations that came after the backup may be undone")
	f.stopped.add(command)
}

func (f *lossFlags) addAuthority(command *cobra.Command) {
	command.Flags().StringVar(&f.authorityFile, "archive-ca", "", "`FILE`: the lost cluster's last ca.pem, to verify what is in the archive; default: the backup's authority")
}

// check returns all the erasures that it can find, unless a restore would lose something that the operator
// has not accepted. The folder has the credentials of the replica self or, if that is empty, of a coordinator or of none.
func (f *lossFlags) check(cmd *cobra.Command, dir, self, folder string) (*store.Note, error) {
	all, damaged, err := f.readLists(cmd.Context(), dir, self, folder)
	if err != nil {
		return nil, err
	}
	if all != nil {
		f.nodes, f.inForce = enrol.NodesIn(all.Lasting), withoutLeftOut(all.Lasting)
	}
	if self != "" {
		if err := cmp.Or(f.checkNotRevoked(self, folder), f.checkHeard(dir)); err != nil {
			return nil, err
		}
	}
	if all != nil && f.erasuresOnly {
		// The new ledger records each change as made, with no writes. Otherwise every replica that still lists it would make it again.
		for i := range all.Lasting {
			if l := &all.Lasting[i]; !removal.ErasesAServer(l) {
				l.What, l.Writes = "left out by --erasures-only: "+l.What, nil
			}
		}
	}
	f.short, err = backup.ShortfallOf(cmd.Context(), vfs.Default, dir, f.archive, all)
	if err != nil {
		return nil, err
	}
	losses, err := backup.Foresee(cmd.Context(), vfs.Default, dir, all, f.nodes.Replicas())
	if err != nil {
		return nil, err
	}
	f.onlyBackups = self == "" && losses.OwnWillDo // A restore keeps the nodes, so it can have their lists.
	lines, err := wentOnAdvice(self, folder, losses.End)
	if err != nil {
		return nil, err
	}
	wentOn := len(lines) > 0 || f.short.ArchiveHasMore || f.short.Lacks.Index > 0
	lines = slices.Concat(f.shortfallAdvice(), lines, f.lossAdvice(losses, damaged))
	if err := f.checkLists(losses, wentOn, lines); err != nil {
		return nil, err
	}
	if len(lines) > 0 && !f.accept {
		return nil, refuseLosses(lines, "To go on even so, add --accept-loss.")
	}
	for _, line := range lines {
		fmt.Fprintln(cmd.ErrOrStderr(), line)
	}
	return all, nil
}

func refuseLosses(lines []string, wayOn string) error {
	return &exitError{code: exitNo, message: "nothing was changed.\n" + strings.Join(lines, "\n") + "\n" + wayOn}
}

// checkLists keeps the acceptance of one loss from passing for that of another. Whoever goes back to an older backup on purpose must
// give --accept-loss for its verdicts. That is just when erasures are likely to be undone, so each missing list must then be given up
// by name. A whole list in the archive has every erasure that was answered.
func (f *lossFlags) checkLists(losses backup.Losses, wentOn bool, lines []string) error {
	missing := slices.DeleteFunc(f.missingLists(losses), func(name string) bool { return slices.Contains(f.withoutLists, name) })
	if !wentOn || len(missing) == 0 || f.archive != nil && len(f.unverified) == 0 {
		return nil
	}
	return refuseLosses(lines, fmt.Sprintf("--accept-loss gives up the later verdicts, and not those lists. If they are lost, add --without-list %s too.", strings.Join(missing, ",")))
}

// missingLists names the replicas that may know of an erasure which would be undone.
func (f *lossFlags) missingLists(losses backup.Losses) []string {
	// Each erasure and revocation that was answered is in the list of an archive that has such a backup.
	if listed := losses.Shipped && f.archive != nil; f.onlyBackups || listed {
		return nil
	}
	return slices.Clone(losses.Unheard)
}

func (f *lossFlags) lossAdvice(losses backup.Losses, damaged []string) (lines []string) {
	if losses.Shipped {
		lines = append(lines, "Verdicts that were returned after the end of the archive's backup would be lost.")
	}
	if missing := f.missingLists(losses); len(missing) > 0 {
		lines = append(lines, fmt.Sprintf("Erasures and revocations could be undone without the lists of %s: give each one's %s, from its credentials folder, as --erasures.",
			strings.Join(missing, ", "), store.NoteFile))
	}
	if len(damaged) > 0 {
		lines = append(lines, fmt.Sprintf("These lists were moved aside as damaged, and may be the only record of an erasure or a revocation: %s. "+
			"Their sound lines are applied. If the other lists are whole, move these away.", strings.Join(damaged, ", ")))
	}
	if len(f.unverified) > 0 {
		lines = append(lines, unverifiedAdvice(f.unverified))
	}
	if len(losses.Unchecked) > 0 {
		lines = append(lines, uncheckedAdvice(losses.Unchecked))
	}
	if losses.Unconfirmed > 0 {
		lines = append(lines, unconfirmedAdvice(losses.Unconfirmed))
	}
	return lines
}

// wentOnAdvice compares a backup's end with the notes of the replica self, if there is one.
func wentOnAdvice(self, folder string, end entry.Position) ([]string, error) {
	if self == "" {
		return nil, nil
	}
	committed, err := replica.LastCommit(vfs.Default, folder)
	if err != nil || !end.Behind(committed) {
		return nil, err
	}
	return []string{fmt.Sprintf("The ledger went on after the backup, as the notes of %s show. Any verdicts of that time would be lost.", self)}, nil
}

func (f *lossFlags) checkHeard(dir string) error {
	unheard, err := backup.Unheard(vfs.Default, dir)
	return cmp.Or(err, f.without.check(unheard, "bring the backup up to date from the replica that survives"))
}

func withoutLeftOut(changes []entry.Lasting) []entry.Lasting {
	leftOut := map[string]bool{}
	for _, l := range changes {
		leftOut[l.ID] = leftOut[l.ID] || len(l.Writes) == 0
	}
	return slices.DeleteFunc(slices.Clone(changes), func(l entry.Lasting) bool { return leftOut[l.ID] })
}

// checkNotRevoked refuses a replica that the coordinators would. Leaving its revocation out is no help, since they could
// hear of that only from this replica.
func (f *lossFlags) checkNotRevoked(self, folder string) error {
	id, _, err := credentials.Load(folder)
	if err == nil && enrol.Revokes(f.inForce, identity.Fingerprint(id.Certificate())) {
		return fmt.Errorf("%s's credentials have been revoked, so no coordinator would use this ledger: "+
			"restore with another replica's, or use 'regioncheck recover'", self)
	}
	return err
}

// fit returns a restore's last step, after which the catalog knows the nodes that run. The credentials are those that it is given.
func (f *lossFlags) fit(ctx context.Context, dir string) func(*backup.Content, *backup.Target) error {
	return func(content *backup.Content, to *backup.Target) error {
		id, _, err := credentials.Load(dir)
		if err != nil {
			return err
		}
		if err := store.NoteRestored(to.FS, to.Dir, identity.Fingerprint(id.Certificate())); err != nil {
			return err
		}
		to.ListJudged = f.archive != nil
		restored := catalog.New(content)
		// After a rotation they trust the backup's authority too, which does not make it trust them.
		issuers := slices.DeleteFunc(slices.Clone(id.Trusted()), func(ca *x509.Certificate) bool { return id.Certificate().CheckSignatureFrom(ca) != nil })
		snapshot, err := restored.Sync(ctx)
		if err != nil {
			return err
		}
		to.Learners = learnersBeside(to.Replica.Name, snapshot)
		for _, learner := range to.Learners {
			f.learners = append(f.learners, learner.Name)
		}
		switch {
		case (!f.accept || f.erasuresOnly) && enrol.Foreign(snapshot, issuers): // A late list could bring the authority, unless that is left out.
			return errors.New("the backup is from before these credentials' authority, and no change that is applied has that, so no node could use it: " +
				"empty the data folder, and give every list or use 'regioncheck recover'")
		case !f.erasuresOnly:
			return nil
		case enrol.NodesIn(f.inForce).EndsEveryCoordinator(snapshot):
			return errors.New("the changes to leave out removed or replaced every coordinator in the backup, and the other nodes would go on refusing those: " +
				"empty the data folder, and use 'regioncheck recover' with --erasures-only")
		}
		return restored.Update(ctx, func(tx *catalog.Tx) error {
			f.nodes.AccountFor(tx, identity.Fingerprint(id.Certificate()))
			return nil
		})
	}
}

// learnersBeside returns the other enrolled replicas. They stay members, so that nothing is answered from the restored disk alone.
// The catalog is asked and not the backup's membership, since the lists have brought it up to date.
func learnersBeside(restored string, snapshot *catalog.Snapshot) (learners []entry.Replica) {
	for _, node := range enrol.WithRole(snapshot, identity.Ledger) {
		if node.Spec.Name != restored && !node.Spec.Spare {
			learners = append(learners, entry.Replica{Name: node.Spec.Name, Addr: node.Spec.Address, Learner: true})
		}
	}
	return learners
}

func learnersAdvice(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return fmt.Sprintf("\nChecks get retry-later until each verdict would be on a majority of the replicas. "+
		"Bring back %s with 'regioncheck replica replace' and empty data folders, and remove any that will not return.", strings.Join(names, ", "))
}

func (f *lossFlags) shortfallAdvice() (lines []string) {
	short, justFetched := f.short, len(f.keyrings) > 0
	if short.Unfinished {
		lines = append(lines, "Verdicts are missing, since "+unfinishedAdvice+".")
	}
	if len(short.Faults) > 0 {
		lines = append(lines, "Verdicts are missing, since "+cutShortAdvice(short.Faults))
	} else if short.ArchiveHasMore && !justFetched {
		lines = append(lines, "The archive's backup has verdicts or changes that this one lacks. To keep them, use the folder that 'regioncheck backup fetch' makes.")
	}
	if short.Lacks.Index > 0 {
		lines = append(lines, lackedAdvice("the backup lacks", short.Lacks))
	} else if len(short.Silent) > 0 {
		lines = append(lines, fmt.Sprintf("These coordinators may have returned verdicts that the backup lacks, since the replica had not heard them: %s. "+
			"Start any that you still have, and back up again.", strings.Join(short.Silent, ", ")))
	}
	if short.UnreadArchive.Used {
		lines = append(lines, fmt.Sprintf("The ledger had the archive %s, whose backup may have verdicts or changes that this one lacks: give it as --archive.", short.UnreadArchive.Address))
	}
	if len(short.MissingPacks) > 0 {
		lines = append(lines, missingPacksAdvice(short.MissingPacks))
	}
	return lines
}

// lackedAdvice names the loss that a coordinator's mark shows.
func lackedAdvice(whoLacks string, mark entry.Mark) string {
	return fmt.Sprintf("A coordinator was given entries that %s, up to %s. The verdicts among them were returned, and would be lost. "+
		"Another replica's disk may have them.", whoLacks, timeCell(time.UnixMilli(mark.TimeMs)))
}

const unfinishedAdvice = "no run of 'regioncheck backup' has finished in this folder"

func cutShortAdvice(faults []string) string {
	return "the fetch that made this backup ended early:\n  " + strings.Join(faults, "\n  ")
}

func missingPacksAdvice(names []string) string {
	return fmt.Sprintf("Packs that the archive lacks, and whose verdicts cannot be read until they are put back: %d, such as %s.", len(names), names[0])
}

func unverifiedAdvice(faults []string) string {
	return "Part of the archive's list cannot be verified, and is not applied. It may be forged, or be the only record of an erasure or a revocation:\n  " +
		strings.Join(faults, "\n  ")
}

func uncheckedAdvice(removals []entry.Removal) string {
	lines := []string{"These removals are in only one replica's list, in a line with no checksum, so they are not applied. Repeat any that is an erasure:"}
	for _, r := range removals {
		lines = append(lines, fmt.Sprintf("  %q, at %s", r.Name(), timeCell(time.UnixMilli(r.AtMs))))
	}
	return strings.Join(lines, "\n")
}

func unconfirmedAdvice(verdicts int) string {
	return fmt.Sprintf("Verdicts in the backup that are not known to be committed, and would be set aside: %d. "+
		"Start every coordinator that you still have, let it reach the replica, and back up again. "+
		"If every coordinator has done so, and the other replicas did not go on without this one, none of these verdicts was returned, and --accept-loss costs nobody one of them.", verdicts)
}

func restoredNotes(restored backup.Restored) (notes string) {
	if len(restored.MissingPacks) > 0 {
		notes += "\n" + missingPacksAdvice(restored.MissingPacks)
	}
	if restored.Erasures > 0 {
		notes += fmt.Sprintf("\nErasures that were made after the backup, and are applied again: %d.", restored.Erasures)
	}
	if restored.Changes > 0 {
		notes += fmt.Sprintf("\nRevocations, holds and other changes that are applied again: %d.", restored.Changes)
	}
	if restored.Unchecked > 0 {
		notes += fmt.Sprintf("\nRemovals that have no checksum and are not applied, for 'regioncheck backup lists': %d.", restored.Unchecked)
	}
	if restored.SetAside > 0 {
		notes += fmt.Sprintf("\nVerdicts that are set aside, for 'regioncheck audit set-aside': %d.", restored.SetAside)
	}
	return notes
}

package store

import (
	"context"
	"fmt"
	"slices"
	"time"

	"regioncheck/internal/base/parallel"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/pack"
)

// A recovery joins the lists of all histories, and takes the highest revision for the last word. That is wrong of what the operator
// has given up: a recovery that was started before the old disks came back, a clone, or the time after a rollback's snapshot.
// So the ledger that holds the archive takes their erasures and revocations, and then retires them.
//
// No object leaves the list unless the ledger has all of it, has taken from it, or has an operator's ruling to give it up.
// A clone's objects get no ruling, which a later recovery could miss: the operator's command retires them itself.

// settleEvery is how often a leader looks for a ruling that it needs.
const settleEvery = 5 * time.Second

// A ListSurvey sorts the objects of some histories' lists.
type ListSurvey struct {
	// ToTake has the lists that add something.
	ToTake map[entry.History]*Note
	// Unverified and Undecided describe the objects that need a ruling.
	Unverified, Undecided []string
	// spent names the objects of the ledger's own history that add nothing.
	spent []string
	// settled may be retired once ToTake is applied, and open must stay.
	settled, open []string
	// others names the objects that the ledger cannot have written: a later history's, and those of its own that add something.
	others []string
}

// SurveyLists reads the lists of the wanted histories, for a ledger of the history own.
func SurveyLists(ctx context.Context, archive pack.Archive, founding uint64, own entry.History, trust ListTrust, wanted func(entry.History) (bool, error)) (*ListSurvey, error) {
	prefix := fmt.Sprintf(listPrefix, founding)
	names, err := archive.List(ctx, prefix)
	if err != nil {
		return nil, fmt.Errorf("list the archive: %w", err)
	}
	survey, seen := &ListSurvey{ToTake: map[entry.History]*Note{}}, map[entry.History]bool{}
	for _, name := range names {
		var history entry.History
		if _, err := fmt.Sscanf(name, prefix+"%d-", &history); err != nil || seen[history] {
			continue
		}
		seen[history] = true
		if want, err := wanted(history); err != nil {
			return nil, err
		} else if !want {
			continue
		}
		// Each is read by itself, since an abandoned recovery has revoked the ledger's own replicas.
		objects, err := judgeList(ctx, archive, historyPrefix(founding, history), founding, trust)
		if err == nil {
			err = survey.add(history, own, objects, founding, trust)
		}
		if err != nil {
			return nil, err
		}
	}
	return survey, nil
}

func (s *ListSurvey) add(history, ledgers entry.History, objects []*listObject, founding uint64, trust ListTrust) error {
	own, later := history == ledgers, history > ledgers
	var taken []*listObject
	settledBefore := len(s.settled)
	for _, o := range objects {
		adds, err := o.adds(new(Note), trust)
		if err != nil {
			return err
		}
		if later || own && adds {
			s.others = append(s.others, o.name)
		}
		switch applies := trust.Ruling.applies(o); {
		case own && (!adds || o.line == nil && trust.Whole):
			s.spent = append(s.spent, o.name)
		case adds && o.doubt != "":
			s.open, s.Unverified = append(s.open, o.name), append(s.Unverified, o.doubt)
		case own && o.fault == nil && !applies:
			s.open, s.Undecided = append(s.open, o.name), append(s.Undecided, o.name)
		case !adds || own && !applies:
			s.settled = append(s.settled, o.name)
		default:
			s.settled, taken = append(s.settled, o.name), append(taken, o)
		}
	}
	if later {
		undecidedBefore := len(s.Undecided)
		if err := s.noteErasing(taken, trust); err != nil {
			return err
		}
		if len(s.Undecided) > undecidedBefore {
			s.open, s.settled = append(s.open, s.settled[settledBefore:]...), s.settled[:settledBefore]
			return nil
		}
	}
	if len(taken) > 0 {
		s.ToTake[history] = joinSound(taken, founding)
	}
	return nil
}

// noteErasing asks for a ruling on a later history's objects that would remove verdicts. They may be a rehearsal's.
func (s *ListSurvey) noteErasing(taken []*listObject, trust ListTrust) error {
	for _, o := range taken {
		if o.fault != nil || trust.Ruling.applies(o) {
			continue
		}
		lacking, err := trust.Lacks(entry.List{Removals: o.line.Removals})
		if err != nil {
			return err
		}
		if lacking.Len() > 0 {
			s.Undecided = append(s.Undecided, o.name)
		}
	}
	return nil
}

// SurveyLists reads the lists of the histories in a range, except those that the ledger's own comes from.
func (s *Store) SurveyLists(ctx context.Context, trust ListTrust, first, last entry.History) (*ListSurvey, error) {
	founding, err := s.Term(1)
	if err != nil {
		return nil, err
	}
	own := s.Applied().History
	return SurveyLists(ctx, s.opts.Archive, founding, own, trust, func(history entry.History) (bool, error) {
		ancestor, err := s.comesFrom(history)
		return first <= history && history <= last && (history == own || !ancestor), err
	})
}

// settleDue reports whether a series that has begun must look at the other objects again.
func (a *ListArchiver) settleDue() bool {
	return len(a.pieces) > 0 && (a.settledIn != a.turn || a.Unsettled != nil && time.Since(a.settledAt) > settleEvery)
}

// settle takes what other objects add, brings the series up to date, and only then removes those objects.
func (a *ListArchiver) settle(ctx context.Context) error {
	if err := a.checkClaim(ctx); err != nil {
		return err
	}
	archive, turn := a.Store.opts.Archive, a.turn
	survey, err := a.Survey(ctx)
	if err == nil {
		err = a.checkClaim(ctx) // This is the fence: nothing that was read is a later holder's.
	}
	if err == nil {
		err = a.Take(ctx, survey)
	}
	if err != nil {
		return err
	}
	if a.Unsettled != nil { // The operator may have retired an object with which a clone had overwritten a piece.
		a.recountedAt = time.Time{}
	}
	a.Unsettled = Unsettled(survey.Unverified, survey.Undecided)
	if err := copyAside(ctx, archive, survey.settled); err != nil {
		return err
	}
	if err := a.extend(ctx, survey.open); err != nil {
		return err
	}
	inSeries := func(name string) bool {
		return slices.ContainsFunc(a.pieces, func(p listPiece) bool { return p.name == name })
	}
	last := fmt.Sprintf(listName, a.series.prefix, a.writtenRev, a.writtenRev)
	parallel.AtMost(listReadsAtOnce, slices.DeleteFunc(survey.spent, inSeries), func(_ int, name *string) {
		if *name < last {
			_ = archive.Delete(ctx, *name) // One that is left does no harm.
		}
	})
	if err := unlist(ctx, archive, slices.DeleteFunc(survey.settled, inSeries)); err != nil {
		return err
	}
	a.settledIn, a.settledAt = turn, time.Now()
	return nil
}

// RetireClones takes out of the list all that the ledger cannot have written. It succeeds once a listing has none of that.
func (s *ListSurvey) RetireClones(ctx context.Context, archive pack.Archive) error {
	if err := copyAside(ctx, archive, s.others); err != nil {
		return err
	}
	if err := unlist(ctx, archive, s.others); err != nil {
		return err
	}
	listed, err := archive.List(ctx, anyListPrefix)
	if err != nil {
		return fmt.Errorf("list the archive: %w", err)
	}
	if i := slices.IndexFunc(s.others, func(name string) bool { return slices.Contains(listed, name) }); i >= 0 {
		return fmt.Errorf("the archive still lists %s", s.others[i])
	}
	return nil
}

// copyAside puts objects under names that no recovery reads. One may be the only record of a change that could not be taken.
func copyAside(ctx context.Context, archive pack.Archive, names []string) error {
	for _, name := range names {
		content, err := readObject(ctx, archive, name)
		if err == nil {
			err = pack.PutObject(ctx, archive, "retired-"+name, content)
		}
		if err != nil {
			return fmt.Errorf("retire %s: %w", name, err)
		}
	}
	return nil
}

// unlist deletes objects of the list from the last to the first, so that a failure leaves no gap.
func unlist(ctx context.Context, archive pack.Archive, names []string) error {
	for _, name := range slices.Backward(names) {
		if err := archive.Delete(ctx, name); err != nil {
			return fmt.Errorf("retire %s: %w", name, err)
		}
	}
	return nil
}

// comesFrom reports whether an applied entry is of that history. Histories only rise along the log.
func (s *Store) comesFrom(history entry.History) (bool, error) {
	for low, high := uint64(1), s.Applied().Index; low <= high; {
		middle := low + (high-low)/2
		term, err := s.Term(middle)
		switch found := entry.HistoryOf(term); {
		case err != nil:
			return false, err
		case found == history:
			return true, nil
		case found < history:
			low = middle + 1
		default:
			high = middle - 1
		}
	}
	return false, nil
}

package evidence

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/internal/pki/sig"
)

const (
	// maxLineBytes leaves room for the largest region.
	maxLineBytes = 64 << 20
	// batchVerdicts is how many verdicts one core judges together.
	batchVerdicts = 256
)

// VerifyOptions say what an export is checked against.
type VerifyOptions struct {
	// AuditKey is the cluster's audit key, as "ed25519:" and unpadded base64url. It must come
	// from somewhere other than the export.
	AuditKey string
	// After is the sequence number that the export may start after. With 0 it must start at the first.
	After uint64
	// Kept are signed checkpoints, and tokens of verdicts or heads. The export must be of one history with each.
	Kept []string
	// Proofs, from Link, are for the kept checkpoints that lie outside the export's verdicts, or for any with an extract.
	Proofs []api.Consistency
	// AllowIncomplete accepts an extract that has no manifest, or whose period ends after its checkpoint. It is off because
	// anybody can take out a verdict together with the manifest, and the file then looks like one of 0.5.1. Turn it on for
	// an extract of 0.5.1 or earlier, or of named challenges, if what it may lack does not matter. See journal/complete-extracts.md.
	AllowIncomplete bool
	// Complete also refuses the export of a single verdict, and overrides AllowIncomplete.
	Complete bool
	// Until, if set, is Complete, and also refuses a file that ends before then. Nothing in a file shows that it is the latest.
	Until time.Time
	// Borders, if there are any, are all that a statement may use. Only VerifyStatement reads them.
	Borders []BorderPin
	// Lab accepts verdicts from a slowed map.
	Lab bool
	// Progress, if set, is told the last sequence number checked.
	Progress func(seq uint64)
}

// Summary describes an export that passed.
type Summary struct {
	Span
	Outcomes map[api.Outcome]uint64 `json:"outcomes"`
	// Decisions counts the verdicts whose asks had near_km, but for the redacted.
	Decisions map[api.Decision]uint64 `json:"decisions,omitempty"`
	// ConfirmedBy counts the CONFIRMED apart by what they had to meet, in the order of their first appearance.
	ConfirmedBy []BasisCount `json:"confirmed_by,omitzero"`
	// ConfirmedData counts the CONFIRMED that located data too. The others located only a key, or are redacted.
	ConfirmedData uint64 `json:"confirmed_data,omitzero"`
	// Redacted counts the verdicts whose subjects were erased. Their outcomes are signed, and not judged again.
	Redacted uint64 `json:"redacted,omitzero"`
	// Expired says that the verdicts up to After had passed the tenant's retention period.
	Expired bool `json:"expired,omitzero"`
	// CompleteAt is when the service signed that the log ended at Last. It is zero for the export
	// of a single verdict, and for an extract.
	CompleteAt time.Time `json:"complete_at,omitzero"`
	// RestoredAfter lists the verdicts after which the numbers jump: the ledger was restored or forced, or most
	// of its replicas started at once. Only a kept verdict shows whether any were lost there.
	RestoredAfter []uint64 `json:"restored_after,omitzero"`
	// Extract is what an extract says that it selects. Only Complete shows that it has all those verdicts.
	Extract  *Selection    `json:"extract,omitzero"`
	Complete *Completeness `json:"complete,omitzero"`
	// Size and Root are those of the export's checkpoint, if it has one.
	Size uint64 `json:"size,omitzero"`
	Root string `json:"root,omitzero"`
}

// Basis is what a verdict had to meet, as api.Verdict.RuleAndWaivers gives it. Both are empty for a redacted one.
type Basis struct {
	Rule   string `json:"rule"`
	Waived string `json:"waived"`
}

// BasisCount is how many verdicts have a Basis.
type BasisCount struct {
	Basis
	Count uint64 `json:"count"`
}

func (s *Summary) countConfirmed(verdict judged) {
	i := slices.IndexFunc(s.ConfirmedBy, func(c BasisCount) bool { return c.Basis == verdict.basis })
	if i < 0 {
		i, s.ConfirmedBy = len(s.ConfirmedBy), append(s.ConfirmedBy, BasisCount{Basis: verdict.basis})
	}
	if s.ConfirmedBy[i].Count++; verdict.data {
		s.ConfirmedData++
	}
}

// A FlawError is why an export did not pass.
type FlawError struct {
	// Line counts from 1.
	Line int
	Err  error
}

func (e *FlawError) Error() string { return fmt.Sprintf("line %d: %v", e.Line, e.Err) }
func (e *FlawError) Unwrap() error { return e.Err }

// Verify checks an export or an extract on all cores: the keys, the head, the checkpoint, each verdict's
// place in the log, and its signed reports and outcome, which it judges again. If the file is at
// fault the error is a *FlawError.
func Verify(ctx context.Context, export io.Reader, options VerifyOptions) (*Summary, error) {
	auditKey, err := sig.ParsePublicKey(options.AuditKey)
	if err != nil {
		return nil, fmt.Errorf("the audit key: %w", err)
	}
	v := &verification{VerifyOptions: options, auditKey: auditKey, met: map[uint64]judged{}}
	if err := v.watchKept(); err != nil {
		return nil, err
	}
	v.summary.Outcomes, v.summary.Decisions = map[api.Outcome]uint64{}, map[api.Decision]uint64{}
	lines := bufio.NewScanner(export)
	lines.Buffer(make([]byte, 64<<10), maxLineBytes)
	if err := inOrder(ctx, 2*runtime.GOMAXPROCS(0), v.batches(lines), v.take); err != nil {
		return nil, err
	}
	if err := lines.Err(); errors.Is(err, bufio.ErrTooLong) {
		return nil, &FlawError{v.line + 1, fmt.Errorf("it is over the limit of %d bytes", maxLineBytes)}
	} else if err != nil {
		return nil, err
	}
	if err := v.finish(); err != nil {
		return nil, &FlawError{v.line, err}
	}
	return &v.summary, nil
}

// verification is the part of Verify that goes through the file in order.
type verification struct {
	VerifyOptions
	auditKey sig.PublicKey

	line    int
	start   *start
	end     *end
	library library
	extract *extract
	history history

	firstSeq uint64            // that of the first verdict
	at       link              // the latest verdict
	met      map[uint64]judged // at each kept verdict's sequence number
	summary  Summary
}

type job = func(context.Context) ([]judged, error)

// batches reads the file. It takes in the lines that verdicts depend on, and yields the verdicts
// as jobs. A flaw is yielded as a job too, so that the earliest one is reported.
func (v *verification) batches(lines *bufio.Scanner) func(yield func(job) bool) {
	return func(yield func(job) bool) {
		var pending []numbered
		flush := func() bool {
			batch := batch{pending, v.library, v.summary.Tenant, v.Lab, v.extract, v.start}
			pending = nil
			return len(batch.lines) == 0 || yield(func(context.Context) ([]judged, error) { return batch.judge() })
		}
		for lines.Scan() {
			v.line++
			text := trimLine(lines.Bytes())
			switch {
			case len(text) == 0:
			case v.start != nil && v.end == nil && isVerdict(text):
				if pending = append(pending, numbered{v.line, slices.Clone(text)}); len(pending) == batchVerdicts && !flush() {
					return
				}
			case !flush():
				return
			default:
				if err := v.note(text); err != nil {
					flaw := &FlawError{v.line, err}
					yield(func(context.Context) ([]judged, error) { return nil, flaw })
					return
				}
			}
		}
		flush()
	}
}

// isVerdict looks only at a line's first key, and leaves the parsing to other cores.
func isVerdict(text []byte) bool {
	return bytes.HasPrefix(bytes.TrimLeft(text, "{ "), []byte(`"verdict"`))
}

// note takes in a line that is not a verdict.
func (v *verification) note(text []byte) error {
	l, err := parseLine(text)
	switch {
	case err != nil:
		return err
	case v.end != nil:
		return errors.New("it comes after the export's end")
	case (v.start == nil) != (l.Start != nil):
		return errors.New("an export has one start, on its first line")
	case l.Start != nil:
		return v.begin(l.Start)
	case l.End != nil:
		v.end = l.End
		return v.start.checkMembers(l.End)
	case l.Key != nil:
		v.library.keys = append(slices.Clip(v.library.keys), *l.Key)
		return checkLabel(*l.Key) // The last line has its endorsement, by what is now the audit key.
	case l.Listing != nil:
		return v.library.addListing(*l.Listing)
	default:
		return v.library.addRegion(l.Region)
	}
}

func (v *verification) begin(first *start) error {
	v.start, v.at.place = first, place{first.After, first.Chain}
	v.summary.Tenant, v.summary.After, v.summary.Expired = first.Tenant, first.After, first.Expired
	switch {
	case first.Expired && (first.After == 0 || first.Challenge != ""):
		return errors.New("it starts after no verdict that has expired")
	case first.Extract != nil:
		return v.beginExtract(first)
	case first.Challenge != "":
	case first.After > v.After && !first.Expired:
		return fmt.Errorf("the export lacks verdicts %d to %d: if that is meant, say that it starts after %[2]d", v.After+1, first.After)
	case first.After == 0 && v.at.place != origin:
		return errors.New("the chain does not start from zero")
	}
	return v.history.begin(first)
}

// follow moves on to the next verdict.
func (v *verification) follow(next link) error {
	if v.extract != nil {
		return v.followExtract(next)
	}
	if v.start.Challenge == "" {
		if err := next.follows(v.at.place); err != nil {
			return err
		}
	} else if v.at.seq != v.start.After || next.seq != v.at.seq+1 {
		return fmt.Errorf("the export is of verdict %d alone", v.start.After+1)
	}
	if v.firstSeq == 0 {
		v.firstSeq = next.seq
	}
	if next.seq != v.at.seq+1 {
		v.summary.RestoredAfter = append(v.summary.RestoredAfter, v.at.seq)
	}
	v.at = next
	v.history.add(next.place)
	return nil
}

func (v *verification) take(verdicts []judged) error {
	for _, verdict := range verdicts {
		if verdict.position != 0 {
			v.noteJump(verdict.seq, verdict.position)
		}
		if err := v.follow(verdict.link); err != nil {
			return &FlawError{verdict.line, err}
		}
		if verdict.flaw != nil {
			return &FlawError{verdict.line, fmt.Errorf("verdict %d: %w", verdict.seq, verdict.flaw)}
		}
		if _, kept := v.met[verdict.seq]; kept {
			v.met[verdict.seq] = verdict
		}
		if v.summary.Outcomes[verdict.outcome]++; verdict.redacted {
			v.summary.Redacted++
		}
		if verdict.decision != "" {
			v.summary.Decisions[verdict.decision]++
		}
		if verdict.outcome == api.Confirmed {
			v.summary.countConfirmed(verdict)
		}
	}
	if v.Progress != nil {
		v.Progress(v.at.seq)
	}
	return nil
}

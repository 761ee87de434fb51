package evidence

import (
	"cmp"
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/chain"
	"regioncheck/internal/protocol/signed"
	"regioncheck/internal/protocol/tree"
)

// A Selection says which of a tenant's verdicts an extract holds. A zero field keeps all.
type Selection struct {
	Subject string `json:"subject,omitzero"`
	Region  string `json:"region,omitzero"`
	Context string `json:"context,omitzero"`
	// Label keeps those of the watched servers that had it then. No verdict shows that, so it is the service's word in the manifest.
	Label string `json:"label,omitzero"`
	// From and To keep the verdicts saved from one time until just before the other.
	From time.Time `json:"from,omitzero"`
	To   time.Time `json:"to,omitzero"`
	// After keeps those with a higher sequence number.
	After uint64 `json:"after,omitzero"`
	// Challenges keeps the verdicts of these challenges, each of which must have one.
	Challenges []string `json:"challenges,omitzero"`
}

// distinct returns each challenge's id once, as a verdict spells it, and in order.
func distinct(challenges []string) (ids []string) {
	for _, id := range challenges {
		ids = append(ids, strings.ToLower(id))
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// keeps needs Challenges to be sorted.
func (s *Selection) keeps(e *entry) bool {
	fits := func(wanted, found string) bool { return wanted == "" || wanted == found }
	_, listed := slices.BinarySearch(s.Challenges, e.Challenge)
	saved := time.UnixMilli(e.SavedMs)
	return fits(s.Subject, e.Subject) && fits(s.Region, e.Region) && fits(s.Context, e.Context) && e.Seq > s.After &&
		!saved.Before(s.From) && (s.To.IsZero() || saved.Before(s.To)) && (listed || len(s.Challenges) == 0)
}

func (s *Selection) query() api.AuditQuery {
	return api.AuditQuery{After: s.After, Subject: s.Subject, Region: s.Region, Context: s.Context, Label: s.Label, From: s.From, To: s.To}
}

// A search returns its next records at each call that succeeds, and whether there may be more.
type search func(ctx context.Context, limit int) (*api.RecordPage, error)

// pages yields the selected records up to a sequence number, in order. It stops after an error.
func (s *Selection) pages(ctx context.Context, service *client.Client, last uint64) iter.Seq2[[]api.Record, error] {
	if len(s.Challenges) > 0 {
		return func(yield func([]api.Record, error) bool) { yield(lookUp(ctx, service, s.Challenges, last)) }
	}
	query := s.query()
	return pagesOf(ctx, func(ctx context.Context, limit int) (*api.RecordPage, error) {
		query.Limit = limit
		page, err := service.Records(ctx, query)
		if err != nil {
			return nil, err
		}
		query.After = page.Next
		page.Records = slices.DeleteFunc(page.Records, func(r api.Record) bool { return r.Seq > last })
		page.More = page.More && page.Next < last
		return page, nil
	})
}

func pagesOf(ctx context.Context, next search) iter.Seq2[[]api.Record, error] {
	return func(yield func([]api.Record, error) bool) {
		for size := uint64(leastPage); ; {
			began := time.Now()
			page, err := patiently(ctx, func(ctx context.Context) (*api.RecordPage, error) { return next(ctx, int(size)) })
			if err != nil {
				yield(nil, err)
				return
			}
			if took := time.Since(began); took > slowPage || len(page.Records) == int(size) { // A short page says little of the link.
				size = nextPage(size, took)
			}
			if !yield(page.Records, nil) || !page.More {
				return
			}
		}
	}
}

func lookUp(ctx context.Context, service *client.Client, challenges []string, last uint64) (records []api.Record, err error) {
	lookups := func(yield func(func(context.Context) (*api.Verdict, error)) bool) {
		for _, id := range challenges {
			if !yield(func(ctx context.Context) (*api.Verdict, error) {
				return patiently(ctx, func(ctx context.Context) (*api.Verdict, error) { return service.Verdict(ctx, id) })
			}) {
				return
			}
		}
	}
	err = inOrder(ctx, exportReaders, lookups, func(v *api.Verdict) error {
		if v.Redacted != nil && v.Seq <= last {
			stored, err := redactedRecord(v)
			records = append(records, stored)
			return err
		}
		claims, _, err := signed.Peek[api.Claims](v.Token) // Verify checks what is taken from it.
		if err != nil {
			return err
		} else if v.Evidence == nil || v.Seq > last {
			return fmt.Errorf("verdict %d has no evidence, or was saved after the extract began", v.Seq)
		}
		records = append(records, api.Record{Seq: v.Seq, SavedMs: claims.SavedMs, Chain: claims.Chain, Body: v.Evidence.Record})
		return nil
	})
	slices.SortFunc(records, func(a, b api.Record) int { return cmp.Compare(a.Seq, b.Seq) })
	return records, err
}

// Extracted describes an extract or a table.
type Extracted struct {
	Tenant   string `json:"tenant"`
	Verdicts int    `json:"verdicts"`
	// Complete says that the service has signed that an extract lacks nothing.
	Complete bool `json:"complete,omitzero"`
	// EndedEarly is the service's time, if the selection's To had not come yet. The extract ends then, and has no To.
	EndedEarly time.Time `json:"ended_early,omitzero"`
}

// ExtractOptions say what to extract.
type ExtractOptions struct {
	Selection
	// Checkpoint, if set, is the one that an extract's proofs lead to, in place of the latest.
	Checkpoint *api.Checkpoint
	// Progress, if set, is told how many verdicts have been written.
	Progress func(verdicts int)
}

// each gives take, in order, what prepare makes of each page. It prepares several at once.
func each[T any](ctx context.Context, tenant string, pages iter.Seq2[[]api.Record, error], progress func(verdicts int),
	prepare func(context.Context, []api.Record) (T, error), take func(T) error,
) (Extracted, error) {
	type prepared struct {
		value    T
		verdicts int
	}
	jobs := func(yield func(func(context.Context) (prepared, error)) bool) {
		for records, err := range pages {
			if !yield(func(ctx context.Context) (prepared, error) {
				if err != nil {
					return prepared{}, err
				}
				value, err := prepare(ctx, records)
				return prepared{value, len(records)}, err
			}) {
				return
			}
		}
	}
	done := Extracted{Tenant: tenant}
	err := inOrder(ctx, exportReaders, jobs, func(p prepared) error {
		if done.Verdicts += p.verdicts; progress != nil {
			progress(done.Verdicts)
		}
		return take(p.value)
	})
	return done, err
}

// Extract writes the selected verdicts and no others, each with the proof that it is in the tenant's
// log, and all else that Verify needs. Unless challenges are named, it has the service sign that none is left out, if that can.
// If To has not come yet, the extract ends now: see Extracted.EndedEarly.
func Extract(ctx context.Context, service *client.Client, to io.Writer, options ExtractOptions) (Extracted, error) {
	options.Challenges = distinct(options.Challenges)
	askedTo := options.To
	checkpoint, found, err := options.begin(ctx, service)
	if err != nil {
		return Extracted{}, err
	}
	first := start{Version: exportVersion, Tenant: checkpoint.Head.Tenant, Extract: &options.Selection, Checkpoint: checkpoint.Note}
	var last end
	pages := options.pages(ctx, service, checkpoint.Head.Seq)
	if found.manifest != "" {
		pages = pagesOf(ctx, found.next)
		first.Version = manifestVersion
		last.Head = checkpoint.Head.Token
	}
	if err := writeLine(to, line{Start: &first}); err != nil {
		return Extracted{}, err
	}
	e := &exporter{service: service, file: to, version: first.Version, written: map[any]bool{}}
	done, err := each(ctx, first.Tenant, pages, options.Progress, func(ctx context.Context, records []api.Record) (page, error) {
		seqs := make([]uint64, len(records))
		for i := range records {
			seqs[i] = records[i].Seq
		}
		proofs, err := patiently(ctx, func(ctx context.Context) ([]api.Inclusion, error) {
			return service.Inclusions(ctx, checkpoint.Size, seqs)
		})
		if err != nil {
			return page{}, err
		}
		return e.pageOf(records, proofs)
	}, func(p page) error { return e.write(ctx, p) })
	if err == nil {
		err = stillInLog(ctx, service, &checkpoint.Head)
		if problem, _ := errors.AsType[*api.Problem](err); problem != nil && problem.Code == api.CodeForbidden {
			err = stillInTree(ctx, service, checkpoint)
		}
	}
	if err != nil {
		return done, err
	}
	last.Keys, err = e.keys(ctx, checkpoint.Head.Token)
	if err != nil {
		return done, err
	}
	last.Manifest = found.manifest
	done.Complete = last.Manifest != ""
	if !options.To.Equal(askedTo) {
		done.EndedEarly = time.UnixMilli(checkpoint.Head.ReadMs).UTC()
	}
	return done, writeLine(to, line{End: &last})
}

// stillInLog fails if the log has lost an earlier head's verdict, since what was read meanwhile may then be of another log.
func stillInLog(ctx context.Context, service *client.Client, earlier *api.Head) error {
	now, err := patiently(ctx, service.Head)
	if err != nil || now.Chain == earlier.Chain || now.Expired >= earlier.Seq {
		return err
	}
	page, err := patiently(ctx, func(ctx context.Context) (*api.RecordPage, error) {
		return service.Records(ctx, api.AuditQuery{After: earlier.Seq - 1, Limit: 1})
	})
	if err == nil && (len(page.Records) == 0 || page.Records[0].Chain != earlier.Chain) {
		err = fmt.Errorf("%w: it no longer has verdict %d", errOtherLog, earlier.Seq)
	}
	return err
}

// stillInTree is stillInLog for a customer's key, which cannot read that verdict.
func stillInTree(ctx context.Context, service *client.Client, earlier *api.Checkpoint) error {
	now, err := patiently(ctx, func(ctx context.Context) (*api.Frontier, error) { return service.Frontier(ctx, earlier.Head.Seq) })
	if err == nil && tree.Frontier(*now).Head().Root != earlier.Root {
		err = fmt.Errorf("%w: it no longer has verdict %d", errOtherLog, earlier.Head.Seq)
	}
	return err
}

// An extract is what the verdicts of one are checked against. Its checkpoint's signature waits for the keys.
type extract struct {
	Selection
	head tree.Head
	// begun is when the search began, by its manifest.
	begun time.Time
	// count and digest are of the verdicts so far, as in a manifest.
	count  uint64
	digest string
	// skipped is how many numbers the log had jumped over before the last of them.
	skipped uint64
}

func (v *verification) beginExtract(first *start) error {
	checkpoint, err := tree.Parse(first.Checkpoint)
	if err != nil {
		return fmt.Errorf("the extract's checkpoint: %w", err)
	} else if first.After != 0 || first.Chain != "" || first.Challenge != "" || first.Tree != nil {
		return errors.New("an extract starts at no place in the log")
	}
	v.extract, v.summary.Extract = &extract{Selection: *first.Extract, head: checkpoint.Head}, first.Extract
	return nil
}

func (v *verification) followExtract(next link) error {
	if next.seq <= v.at.seq {
		return fmt.Errorf("verdict %d is repeated or out of order", next.seq)
	}
	v.at = next
	v.extract.count++
	v.extract.digest = chain.Digest(v.extract.digest, next.chain)
	return nil
}

// noteJump takes the extract's next verdict, or its head, with its position in the log. If more numbers are missing
// before that than before the last verdict, they jump between the two.
func (v *verification) noteJump(seq, position uint64) {
	if seq >= chain.FirstRestoredSeq && seq-position > v.extract.skipped {
		v.summary.RestoredAfter = append(v.summary.RestoredAfter, v.at.seq)
	}
	v.extract.skipped = seq - position
}

// check proves a verdict to be in the log. x is nil in an export of the whole log, whose chain does that.
func (x *extract) check(e *entry, l link) error {
	switch {
	case x == nil && e.Proof == nil:
		return nil
	case x == nil || e.Proof == nil:
		return errors.New("each verdict of an extract has a proof, and no other has")
	case !x.keeps(e):
		return errors.New("it is not among those that the extract says it selects")
	}
	if err := l.extends(e.Proof.PreviousChain); err != nil {
		return err
	}
	if !x.head.Includes(l.leaf(), e.Proof.Index, e.Proof.Hashes) {
		return errors.New("its proof does not put it in the log that the checkpoint was signed for")
	}
	return nil
}

// leaf has a chain of zeros, which is in no log, in place of one that is not a hash.
func (p place) leaf() tree.Leaf {
	leaf := tree.Leaf{Seq: p.seq}
	if sum, err := hex.DecodeString(p.chain); err == nil && len(sum) == len(leaf.Chain) {
		leaf.Chain = [32]byte(sum)
	}
	return leaf
}

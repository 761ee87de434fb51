package evidence

import (
	"context"
	"errors"
	"fmt"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/signed"
)

// ErrIncomplete is the flaw that VerifyOptions.AllowIncomplete waives.
var ErrIncomplete = errors.New("the extract may lack verdicts")

// Completeness is the service's signed word that an extract has every verdict that it selects. So whoever made or
// passed on the file has left none out. The service itself could have, which only an export of the whole log shows.
type Completeness struct {
	// UpTo is the verdict at which the log ended at the time At.
	UpTo uint64    `json:"up_to"`
	At   time.Time `json:"at"`
	// Verdicts up to Expired may be missing because of the tenant's retention period, and up to Erased because of an erasure.
	Expired uint64 `json:"expired,omitzero"`
	Erased  uint64 `json:"erased,omitzero"`
}

// mostCheckpointAge is how long before its search an extract with no end of its own may end. It allows for retries.
const mostCheckpointAge = time.Minute

// A signedSearch reads the pages of an extract, and keeps the manifest of those so far.
type signedSearch struct {
	service  *client.Client
	manifest string
}

// begin returns an extract's checkpoint and its search. It takes a new checkpoint if an outage, or a step of the ledger's
// clock, came between the two, since the extract would then look as if it had been ended early.
//
// It drops an end that has not come yet, since nobody can sign for that. The extract then has all verdicts so far, and says no more.
func (o *ExtractOptions) begin(ctx context.Context, service *client.Client) (*api.Checkpoint, *signedSearch, error) {
	if o.Checkpoint != nil {
		search, err := beginSignedSearch(ctx, service, &o.Selection, o.Checkpoint.Head.Seq)
		return o.Checkpoint, search, err
	}
	to := o.To
	for range beginTries {
		checkpoint, err := patiently(ctx, service.Checkpoint)
		if err != nil {
			return nil, nil, err
		}
		o.To = to
		if len(o.Challenges) == 0 && to.After(time.UnixMilli(checkpoint.Head.ReadMs)) {
			o.To = time.Time{}
		}
		search, err := beginSignedSearch(ctx, service, &o.Selection, checkpoint.Head.Seq)
		if err != nil || search.manifest == "" {
			return checkpoint, search, err
		}
		m, _, err := signed.Peek[api.ManifestClaims](search.manifest)
		if err != nil || m.BegunMs-checkpoint.Head.ReadMs <= mostCheckpointAge.Milliseconds() {
			return checkpoint, search, err
		}
	}
	return nil, nil, errors.New("the service's time keeps moving on between a checkpoint and its search: try again later")
}

const beginTries = 5

// beginSignedSearch returns one with no manifest if the service signs none, or if the selection names its challenges.
func beginSignedSearch(ctx context.Context, service *client.Client, s *Selection, last uint64) (*signedSearch, error) {
	if len(s.Challenges) > 0 {
		return new(signedSearch), nil
	}
	page, err := patiently(ctx, func(ctx context.Context) (*api.ExtractPage, error) { return service.BeginExtract(ctx, s.query(), last) })
	if noSuchRoute(err) {
		return new(signedSearch), nil
	} else if err != nil {
		return nil, err
	}
	m, _, err := signed.Peek[api.ManifestClaims](page.Manifest)
	if err == nil && s.Label == "" {
		s.Label = m.Label // A customer's key has its own.
	}
	return &signedSearch{service, page.Manifest}, nil
}

// noSuchRoute is for a route that finds nothing only at a service of an earlier release.
func noSuchRoute(err error) bool {
	problem, refused := errors.AsType[*api.Problem](err)
	return refused && problem.Code == api.CodeNotFound
}

func (s *signedSearch) next(ctx context.Context, limit int) (*api.RecordPage, error) {
	page, err := s.service.ContinueExtract(ctx, s.manifest, limit)
	if err != nil {
		return nil, err
	}
	s.manifest = page.Manifest
	return &api.RecordPage{Records: page.Records, More: page.More}, nil
}

// checkManifest holds an extract to what the service found.
func (v *verification) checkManifest() error {
	if v.start.Version != manifestVersion {
		if v.extract != nil && v.extract.Label != "" {
			return errors.New("only a manifest can show that an extract is of a label")
		}
		return nil
	}
	m, err := signed.Open[api.ManifestClaims](v.end.Manifest, v.end.Keys, api.ManifestType, api.LabelManifestType)
	if err != nil {
		return fmt.Errorf("the manifest: %w", err)
	}
	head, err := signed.Open[api.HeadClaims](v.end.Head, v.end.Keys, api.HeadType)
	if err != nil {
		return fmt.Errorf("the head: %w", err)
	}
	switch x := v.extract; {
	case m.Tenant != v.start.Tenant || m.Size != x.head.Size || m.Root != x.head.Root.String():
		return errors.New("the manifest was signed for another checkpoint")
	case head.Tenant != m.Tenant || head.Seq != m.UpTo:
		return errors.New("the manifest does not end at the signed head")
	case m.Subject != x.Subject || m.Region != x.Region || m.Context != x.Context || m.Label != x.Label || m.After != x.After,
		!m.From.Equal(x.From) || !m.To.Equal(x.To) || len(x.Challenges) > 0:
		return errors.New("the manifest was signed for another selection")
	case !m.Complete:
		return fmt.Errorf("the search was stopped at verdict %d of %d", m.Next, m.UpTo)
	case m.Count != x.count:
		return fmt.Errorf("the extract has %d verdicts, and the service signed that %d match", x.count, m.Count)
	case m.Digest != x.digest:
		return errors.New("the verdicts are not those that the manifest was signed for")
	}
	v.extract.begun = time.UnixMilli(m.BegunMs).UTC()
	v.noteJump(m.UpTo, m.Size)
	v.summary.Complete = &Completeness{UpTo: m.UpTo, At: time.UnixMilli(head.ReadMs).UTC(), Expired: m.Expired, Erased: m.Erased}
	return nil
}

// requireComplete also refuses a period that the search has not covered, since whoever makes an extract chooses its checkpoint.
func (v *verification) requireComplete() error {
	switch c := v.summary.Complete; {
	case c == nil && v.summary.CompleteAt.IsZero():
		return fmt.Errorf("%w: nothing in it shows that it is complete", ErrIncomplete)
	case c != nil && v.extract.To.After(c.At):
		return fmt.Errorf("%w: it is complete only until %s, before its period ends", ErrIncomplete, c.At.Format(time.RFC3339))
	case c != nil && v.extract.To.IsZero() && v.extract.begun.Sub(c.At) > mostCheckpointAge:
		return fmt.Errorf("%w: it names no end and was made at %s, but is complete only until %s",
			ErrIncomplete, v.extract.begun.Format(time.RFC3339), c.At.Format(time.RFC3339))
	case v.completeUntil().Before(v.Until):
		return fmt.Errorf("it is complete only until %s, and not until %s", v.completeUntil().Format(time.RFC3339), v.Until.Format(time.RFC3339))
	}
	return nil
}

// completeUntil returns the time at which a complete file ends.
func (v *verification) completeUntil() time.Time {
	if v.summary.Complete == nil {
		return v.summary.CompleteAt
	} else if !v.extract.To.IsZero() {
		return v.extract.To
	}
	return v.summary.Complete.At
}

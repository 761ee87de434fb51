package evidence

import (
	"context"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"time"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/signed"
	"regioncheck/internal/protocol/tree"
)

const (
	// exportReaders is how many pages are fetched at once.
	exportReaders = 6
	// outagePatience is how long an export waits for a service that says retry-later.
	outagePatience = 30 * time.Second
)

var errOtherLog = errors.New("the service's log is not the one that this run began with, as if it was restored meanwhile")

// ExportOptions say what to export. The zero value is the tenant's whole history.
type ExportOptions struct {
	// After leaves out the verdicts up to that sequence number.
	After uint64
	// UpTo, if set, leaves out those after that one. So several runs can each export a part.
	UpTo uint64
	// Challenge exports only that challenge's verdict.
	Challenge string
	// Progress, if set, is told the last sequence number written and the last one to write.
	Progress func(seq, last uint64)
}

// Span is the part of a tenant's log that an export holds: the verdicts after After, up to Last.
type Span struct {
	Tenant string `json:"tenant"`
	After  uint64 `json:"after"`
	Last   uint64 `json:"last"`
}

// Export writes a tenant's verdicts to the file at path, with all that Verify needs. If the file
// holds an earlier export with the same options, whole or interrupted, it adds what is missing.
// What it adds to a whole export waits in path+".part" until it is signed. A second run on the same file is refused meanwhile.
func Export(ctx context.Context, service *client.Client, path string, options ExportOptions) (Span, error) {
	span, err := exportOnce(ctx, service, path, options)
	if errors.Is(err, errAdditionDropped) {
		return exportOnce(ctx, service, path, options)
	}
	return span, err
}

func exportOnce(ctx context.Context, service *client.Client, path string, options ExportOptions) (_ Span, err error) {
	file, err := openExport(path)
	if err != nil {
		return Span{}, err
	}
	defer func() { err = errors.Join(err, file.finish()) }()
	first, last, closing, err := plan(ctx, service, options)
	if err != nil {
		return Span{}, err
	}
	before := place{first.After, first.Chain}
	at, err := file.resume(&first, options.After, func(at place) error {
		if options.UpTo != 0 && at.seq > options.UpTo {
			return fmt.Errorf("it already goes on to verdict %d", at.seq)
		}
		same, err := before, error(nil)
		if at.seq != before.seq {
			same, err = placeAt(ctx, service, at.seq)
		}
		if err == nil && same != at {
			return fmt.Errorf("the service's verdict %d is not the file's", at.seq)
		}
		return err
	})
	if err != nil {
		return Span{}, fmt.Errorf("%s: %w", path, err)
	}
	e := &exporter{service: service, file: file.to, version: first.Version, written: map[any]bool{}}
	prepare := func(records []api.Record) (page, error) { return e.pageOf(records, nil) }
	err = readRange(ctx, everyRecord(service), at.seq, last.seq, prepare, func(p page, end uint64) error {
		for _, next := range p.links {
			if err := next.extends(at.chain); err != nil && first.Challenge == "" {
				return fmt.Errorf("%w: %w", errOtherLog, err)
			}
			at = next.place
		}
		err := e.write(ctx, p)
		if err == nil && options.Progress != nil {
			options.Progress(end, last.seq)
		}
		return err
	})
	if err == nil && at != last {
		err = fmt.Errorf("%w: it no longer has verdict %d", errOtherLog, last.seq)
	}
	if err == nil {
		closing.Keys, err = e.keys(ctx, closing.Head)
	}
	if err == nil {
		err = file.checkEarlierKeys(closing.Keys)
	}
	if err == nil {
		if first.chainOnly() {
			closing.Checkpoint = ""
		}
		err = writeLine(file.to, line{End: &closing})
	}
	return Span{first.Tenant, first.After, last.seq}, err
}

// plan finds where the export starts and ends, and what vouches for its end.
func plan(ctx context.Context, service *client.Client, options ExportOptions) (first start, last place, closing end, err error) {
	if options.Challenge != "" {
		v, err := patiently(ctx, func(ctx context.Context) (*api.Verdict, error) { return service.Verdict(ctx, options.Challenge) })
		if err != nil {
			return first, last, closing, err
		}
		if v.Redacted != nil {
			v.Token = v.Redacted.Token
		}
		claims, _, err := signed.Peek[api.Claims](v.Token)
		if err != nil {
			return first, last, closing, err
		}
		return start{Version: exportVersion, Tenant: v.Tenant, After: v.Seq - 1, Challenge: v.Challenge}, place{v.Seq, claims.Chain}, end{Head: v.Token}, nil
	}
	c, err := patiently(ctx, func(ctx context.Context) (*api.Checkpoint, error) { return checkpointAt(ctx, service, options.UpTo) })
	if err != nil {
		return first, last, closing, err
	}
	before, expired := place{c.Head.Expired, c.Head.ExpiredChain}, c.Head.Expired != 0 && options.After <= c.Head.Expired
	if options.After > c.Head.Seq {
		err = fmt.Errorf("the service has no verdict %d", options.After)
	} else if !expired {
		before, err = placeAt(ctx, service, options.After)
	}
	if err != nil {
		return first, last, closing, err
	}
	first = start{Version: exportVersion, Tenant: c.Head.Tenant, After: before.seq, Chain: before.chain, Expired: expired}
	if first.After > 0 {
		first.Tree, err = patiently(ctx, func(ctx context.Context) (*tree.Frontier, error) { return first.findTree(ctx, service) })
	}
	return first, place{c.Head.Seq, c.Head.Chain}, end{Head: c.Head.Token, Checkpoint: c.Note}, err
}

func checkpointAt(ctx context.Context, service *client.Client, upTo uint64) (*api.Checkpoint, error) {
	if upTo == 0 {
		return service.Checkpoint(ctx)
	}
	c, err := service.CheckpointAt(ctx, upTo)
	if err == nil && c.Head.Seq > upTo {
		return nil, api.Refuse(api.CodeBadRequest, "this service's release cannot end an export before the log's last verdict")
	}
	return c, err
}

func placeAt(ctx context.Context, service *client.Client, seq uint64) (place, error) {
	if seq == 0 {
		return origin, nil
	}
	records, err := fetch(ctx, service, seq-1, seq)
	if err != nil {
		return place{}, err
	}
	if records[0].Seq != seq {
		return place{}, fmt.Errorf("the service has no verdict %d", seq)
	}
	return place{seq, records[0].Chain}, nil
}

// patiently repeats a read through a short outage.
func patiently[T any](ctx context.Context, read func(context.Context) (T, error)) (T, error) {
	return client.Retry(ctx, outagePatience, read)
}

type exporter struct {
	service *client.Client
	file    io.Writer
	version int
	written map[any]bool // listing ids, region hashes and key ids
}

// page is a run of verdicts, ready to be written.
type page struct {
	text  []byte
	links []link
	needs []any // listing ids, region hashes and key ids, each once
}

// pageOf takes a proof for each record, or none.
func (e *exporter) pageOf(records []api.Record, proofs []api.Inclusion) (p page, _ error) {
	seen := map[any]bool{}
	need := func(id any) {
		if !seen[id] {
			seen[id], p.needs = true, append(p.needs, id)
		}
	}
	p.text = make([]byte, 0, 2048*len(records)+1536*len(proofs))
	for i, stored := range records {
		verdict, needs, err := entryOf(stored)
		if err != nil {
			return p, err
		} else if proofs != nil {
			verdict.Proof = &proofs[i]
		}
		p.links = append(p.links, linkOf(&stored))
		if e.version < exportVersion {
			verdict.Basis = nil
		}
		for _, id := range needs {
			need(id)
		}
		if p.text, err = (&line{Verdict: verdict}).appendTo(p.text); err != nil {
			return p, err
		}
	}
	return p, nil
}

func (e *exporter) write(ctx context.Context, p page) error {
	for _, id := range p.needs {
		if e.written[id] {
			continue
		}
		needed, err := patiently(ctx, func(ctx context.Context) (l line, err error) {
			switch id := id.(type) {
			case challenge.ListingID:
				l.Listing, err = e.service.Listing(ctx, id.String())
			case keyID:
				l.Key, err = id.fetch(ctx, e.service)
			case [32]byte:
				l.Region, err = e.service.Shape(ctx, hex.EncodeToString(id[:]))
			}
			return l, err
		})
		if err != nil {
			return err
		}
		if err := writeLine(e.file, needed); err != nil {
			return err
		}
		e.written[id] = true
	}
	_, err := e.file.Write(p.text)
	return err
}

// keys returns those for the last line. They are read last, since a redaction is signed with the key that is active when it is read.
func (e *exporter) keys(ctx context.Context, head string) ([]api.JWK, error) {
	_, signer, err := signed.Peek[api.Claims](head)
	if err != nil {
		return nil, err
	}
	set, err := patiently(ctx, e.service.Keys)
	if err != nil {
		return nil, err
	}
	for _, used := range append(slices.Collect(maps.Keys(e.written)), keyID(signer)) {
		if id, isKey := used.(keyID); isKey && !listsKey(set.Keys, string(id)) {
			return nil, fmt.Errorf("the service no longer lists the key %.40q, which signed part of this run: try again", id)
		}
	}
	return set.Keys, nil
}

func listsKey(keys []api.JWK, id string) bool {
	return slices.ContainsFunc(keys, func(k api.JWK) bool { return k.ID == id })
}

func writeLine(file io.Writer, l line) error {
	text, err := l.appendTo(nil)
	if err == nil {
		_, err = file.Write(text)
	}
	return err
}

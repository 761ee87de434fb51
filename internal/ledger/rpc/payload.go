package rpc

import (
	"encoding/binary"
	"time"

	"regioncheck/internal/base/codec"
	"regioncheck/internal/ledger/clock"
	"regioncheck/internal/ledger/entry"
	"regioncheck/internal/ledger/placement"
)

// An Announcement is a replica's sign of life.
type Announcement struct {
	Cluster uint64
	Term    uint64
	Leader  bool
	Clock   clock.Reading
	View    entry.View
	// Verdicts is how many it has applied.
	Verdicts uint64
	Digest   entry.Digest
	// Lacks has a mark that a leader has been shown and did not have, if there is one.
	Lacks []entry.Mark
	// Excluded says that the replica's log is not the ledger's.
	Excluded bool
	// Original says that it has an archive, and its data folder is no copy.
	Original bool
	// Relays says that it will pass requests on to the leader, and HearsLeader that it needs no other follower for that.
	Relays, HearsLeader bool
	Measured            placement.Replica
	// Heirs are the replicas that could lead, the best first, as a leader ranks them.
	Heirs []string
	// Full says that its disk is.
	Full bool
	// Run is drawn at random each time that it opens its data folder. It is 0 before cluster version 4, which could not read it or Measured.Apply.
	Run uint64
	// FirstUnshipped is the first entry that the backup lacks, if this is a leader that knows. It and Measured.Unable are 0 before cluster version 5.
	FirstUnshipped uint64
	// LeadersEpoch and LeadersTime are set if it hears a leader whose epoch it has not applied. They are 0 before cluster version 5.
	LeadersEpoch uint64
	LeadersTime  time.Duration
}

// Encode returns the announcement's payload.
func (b Announcement) Encode() []byte {
	numbers := codec.AppendUvarints(nil, b.Cluster, b.Term, b.Verdicts, uint64(b.Clock.Wall), uint64(b.Clock.Ledger), b.Clock.Epoch)
	for _, flag := range []bool{b.Leader, b.Excluded, b.Original, b.Relays, b.HearsLeader, b.Measured.Fit} {
		numbers = codec.AppendBool(numbers, flag)
	}
	numbers = appendRoundTrips(codec.AppendUvarints(numbers, uint64(b.Measured.Sync)), b.Measured.RoundTrips)
	payload := entry.AppendMarks(b.Digest.Append(b.View.Append(codec.AppendList(numbers, b.Heirs, codec.AppendBytes[string]))), b.Lacks)
	if b.Full || b.Run != 0 {
		payload = codec.AppendBool(payload, b.Full)
	}
	if b.Run != 0 {
		payload = codec.AppendUvarints(payload, b.Run, uint64(b.Measured.Apply))
		if b.FirstUnshipped != 0 || b.Measured.Unable != 0 || b.LeadersEpoch != 0 {
			payload = codec.AppendUvarints(payload, b.FirstUnshipped, uint64(b.Measured.Unable))
		}
		if b.LeadersEpoch != 0 {
			payload = codec.AppendUvarints(payload, b.LeadersEpoch, uint64(b.LeadersTime))
		}
	}
	return payload
}

// DecodeAnnouncement reads what Encode wrote.
func DecodeAnnouncement(payload []byte) (Announcement, error) {
	r := codec.NewReader(payload)
	b := Announcement{
		Cluster: r.Uvarint(), Term: r.Uvarint(), Verdicts: r.Uvarint(),
		Clock:  clock.Reading{Wall: time.Duration(r.Uvarint()), Ledger: time.Duration(r.Uvarint()), Epoch: r.Uvarint()},
		Leader: r.Bool(), Excluded: r.Bool(), Original: r.Bool(), Relays: r.Bool(), HearsLeader: r.Bool(),
		Measured: placement.Replica{Fit: r.Bool(), Sync: time.Duration(r.Uvarint()), RoundTrips: readRoundTrips(&r)},
		Heirs:    codec.List(&r, func() string { return string(r.Bytes()) }), View: entry.ReadView(&r), Digest: entry.ReadDigest(&r),
		Lacks: entry.ReadMarks(&r),
	}
	b.Full = r.Len() > 0 && r.Bool()
	if r.Len() > 0 {
		b.Run, b.Measured.Apply = r.Uvarint(), time.Duration(r.Uvarint())
	}
	if r.Len() > 0 {
		b.FirstUnshipped, b.Measured.Unable = r.Uvarint(), placement.Duties(r.Uvarint())
	}
	if r.Len() > 0 {
		b.LeadersEpoch, b.LeadersTime = r.Uvarint(), time.Duration(r.Uvarint())
	}
	return b, r.Close()
}

// AppendSave adds a proposal to the request of KindSave.
func AppendSave(b []byte, p *entry.Proposal) []byte {
	return p.Append(binary.BigEndian.AppendUint64(b, p.Epoch))
}

// NextSave reads the first proposal of such a request. It also returns the proposal as the log holds it, and the rest.
func NextSave(request []byte) (p entry.Proposal, logged, rest []byte, err error) {
	r := codec.NewReader(request)
	epoch, rest := r.Uint64(), r.Rest()
	p, size, err := entry.NextProposal(rest)
	p.Epoch = epoch
	return p, rest[:size], rest[size:], err
}

func appendSaved(b []byte, s entry.Saved) []byte {
	b = codec.AppendBytes(append(b, s.ID[:]...), s.Tenant)
	return codec.AppendBytes(appendPlacing(b, &s), s.Body)
}

func readSaved(r *codec.Reader) (s entry.Saved) {
	r.Fill(s.ID[:])
	s.Tenant = string(r.Bytes())
	readPlacing(r, &s)
	s.Body = r.Bytes()
	return s
}

// appendPlacing appends what the ledger adds to a proposal.
func appendPlacing(b []byte, s *entry.Saved) []byte {
	return append(codec.AppendUvarints(b, s.Seq, uint64(s.TimeMs)), s.Chain[:]...)
}

func readPlacing(r *codec.Reader, s *entry.Saved) {
	s.Seq, s.TimeMs = r.Uvarint(), int64(r.Uvarint())
	r.Fill(s.Chain[:])
}

const (
	resultFirst = iota
	resultEarlier
	resultError
	resultShortened
	resultKinds
)

// EncodeResults returns the reply to KindSave. It leaves out what the proposer knows.
func EncodeResults(results []entry.Result) []byte {
	return codec.AppendList(make([]byte, 0, 48*len(results)), results, func(b []byte, r entry.Result) []byte {
		switch {
		case r.Err != nil:
			return codec.AppendBytes(append(b, resultError), AppendError(nil, r.Err))
		case r.Saved.First:
			return appendPlacing(append(b, resultFirst), &r.Saved)
		case r.Head+r.Tail > 0:
			return appendSaved(codec.AppendUvarints(append(b, resultShortened), uint64(r.Head), uint64(r.Tail)), r.Saved)
		}
		return appendSaved(append(b, resultEarlier), r.Saved)
	})
}

// DecodeResults reads what EncodeResults wrote for so many proposals.
func DecodeResults(payload []byte, count int) ([]entry.Result, error) {
	r := codec.NewReader(payload)
	r.Require(r.Uvarint() == uint64(count))
	results := make([]entry.Result, count)
	for i := range results {
		switch result := &results[i]; r.Below(resultKinds) {
		case resultFirst:
			result.Saved.First = true
			readPlacing(&r, &result.Saved)
		case resultShortened:
			head, tail := r.Uvarint(), r.Uvarint()
			r.Require(max(head, tail) > 0 && max(head, tail) < maxPayload)
			*result = entry.Result{Head: int(head), Tail: int(tail), Saved: readSaved(&r)}
		case resultEarlier:
			result.Saved = readSaved(&r)
		case resultError:
			result.Err = decodeError(r.Bytes())
		}
	}
	return results, r.Close()
}

// EncodeHead returns the reply to KindHead.
func EncodeHead(h entry.Head) []byte {
	b := appendPlacing(nil, &entry.Saved{Seq: h.Seq, TimeMs: h.TimeMs, Chain: h.Chain})
	b = append(codec.AppendUvarints(b, h.Expired, h.Floor), h.ExpiredChain[:]...)
	if h.GivenUp != 0 {
		b = codec.AppendUvarints(b, h.GivenUp)
	}
	return b
}

// DecodeHead reads what EncodeHead wrote.
func DecodeHead(payload []byte) (entry.Head, error) {
	var s entry.Saved
	r := codec.NewReader(payload)
	readPlacing(&r, &s)
	h := entry.Head{Seq: s.Seq, TimeMs: s.TimeMs, Chain: s.Chain, Expired: r.Uvarint(), Floor: r.Uvarint()}
	r.Fill(h.ExpiredChain[:])
	if r.Len() > 0 {
		h.GivenUp = r.Uvarint()
	}
	return h, r.Close()
}

// EncodeQuery returns the request of KindRead and KindLatest.
func EncodeQuery(q entry.Query) []byte {
	b := codec.AppendBytes(codec.AppendBytes(nil, q.Tenant), q.Subject)
	b = codec.AppendUvarints(b, q.After, uint64(q.Limit), uint64(q.FromMs), uint64(q.ToMs), uint64(q.Wait))
	if q.Context != "" {
		b = codec.AppendBytes(b, q.Context)
	}
	return b
}

// DecodeQuery reads what EncodeQuery wrote.
func DecodeQuery(payload []byte) (entry.Query, error) {
	r := codec.NewReader(payload)
	q := entry.Query{
		Tenant: string(r.Bytes()), Subject: string(r.Bytes()), After: r.Uvarint(), Limit: int(r.Uvarint()),
		FromMs: int64(r.Uvarint()), ToMs: int64(r.Uvarint()), Wait: time.Duration(r.Uvarint()),
	}
	if r.Len() > 0 {
		q.Context = string(r.Bytes())
	}
	return q, r.Close()
}

// EncodePage returns the reply to KindRead, KindLatest and KindFind.
func EncodePage(p entry.Page) []byte {
	size := 32
	for i := range p.Saved {
		size += 96 + len(p.Saved[i].Tenant) + len(p.Saved[i].Body)
	}
	return codec.AppendList(codec.AppendBool(codec.AppendUvarints(make([]byte, 0, size), p.Next), p.More), p.Saved, appendSaved)
}

// DecodePage reads what EncodePage wrote.
func DecodePage(payload []byte) (entry.Page, error) {
	r := codec.NewReader(payload)
	p := entry.Page{Next: r.Uvarint(), More: r.Bool(), Saved: codec.List(&r, func() entry.Saved { return readSaved(&r) })}
	return p, r.Close()
}

// A ChangesRequest is the request of KindChanges.
type ChangesRequest struct {
	After uint64
	Wait  time.Duration
	// Skip holds the prefixes of keys that are not wanted.
	Skip []string
}

// Encode returns the request's payload.
func (c ChangesRequest) Encode() []byte {
	return codec.AppendList(codec.AppendUvarints(nil, c.After, uint64(c.Wait)), c.Skip, codec.AppendBytes[string])
}

// DecodeChangesRequest reads what Encode wrote.
func DecodeChangesRequest(payload []byte) (ChangesRequest, error) {
	r := codec.NewReader(payload)
	c := ChangesRequest{After: r.Uvarint(), Wait: time.Duration(r.Uvarint()), Skip: readKeys(&r)}
	return c, r.Close()
}

// EncodeChanges returns the reply to KindChanges.
func EncodeChanges(c entry.Changes, more bool) []byte {
	b := codec.AppendBool(codec.AppendBool(codec.AppendUvarints(nil, c.Rev), c.Full), more)
	return codec.AppendList(codec.AppendList(b, c.Put, appendEntry), c.Deleted, codec.AppendBytes[string])
}

// DecodeChanges reads what EncodeChanges wrote.
func DecodeChanges(payload []byte) (c entry.Changes, more bool, err error) {
	r := codec.NewReader(payload)
	c.Rev, c.Full, more = r.Uvarint(), r.Bool(), r.Bool()
	c.Put, c.Deleted = readEntries(&r), readKeys(&r)
	return c, more, r.Close()
}

func appendEntry(b []byte, e entry.Entry) []byte {
	return codec.AppendUvarints(codec.AppendBytes(codec.AppendBytes(b, e.Key), e.Value), e.Rev)
}

func readEntries(r *codec.Reader) []entry.Entry {
	return codec.List(r, func() entry.Entry { return entry.Entry{Key: string(r.Bytes()), Value: r.Bytes(), Rev: r.Uvarint()} })
}

func readKeys(r *codec.Reader) []string {
	return codec.List(r, func() string { return string(r.Bytes()) })
}

// EncodeRange returns the request of KindScan.
func EncodeRange(r entry.Range) []byte {
	return codec.AppendList(codec.AppendBytes(codec.AppendBytes(nil, r.From), r.To), r.Skip, codec.AppendBytes[string])
}

// DecodeRange reads what EncodeRange wrote.
func DecodeRange(payload []byte) (entry.Range, error) {
	r := codec.NewReader(payload)
	keys := entry.Range{From: string(r.Bytes()), To: string(r.Bytes()), Skip: readKeys(&r)}
	return keys, r.Close()
}

// EncodeRows returns the reply to KindScan.
func EncodeRows(page entry.Rows) []byte {
	return codec.AppendList(codec.AppendBytes(nil, page.Next), page.Entries, appendEntry)
}

// DecodeRows reads what EncodeRows wrote.
func DecodeRows(payload []byte) (entry.Rows, error) {
	r := codec.NewReader(payload)
	page := entry.Rows{Next: string(r.Bytes()), Entries: readEntries(&r)}
	return page, r.Close()
}

// EncodeNumber returns the reply to KindTxn and the request of KindEntries.
func EncodeNumber(n uint64) []byte { return codec.AppendUvarints(nil, n) }

// DecodeNumber reads what EncodeNumber wrote.
func DecodeNumber(payload []byte) (uint64, error) {
	r := codec.NewReader(payload)
	n := r.Uvarint()
	return n, r.Close()
}

// EncodePosition returns the request of KindEntriesAfter.
func EncodePosition(p entry.Position) []byte { return codec.AppendUvarints(nil, p.Term, p.Index) }

// DecodePosition reads what EncodePosition wrote.
func DecodePosition(payload []byte) (entry.Position, error) {
	r := codec.NewReader(payload)
	p := entry.Position{Term: r.Uvarint(), Index: r.Uvarint()}
	return p, r.Close()
}

// Entries is the reply to KindEntries and KindEntriesAfter: a run of entries.
type Entries struct {
	Cluster uint64
	// Applied is the replica's last applied index.
	Applied uint64
	// Frames are the entries as package disklog writes them. There are none if the first is packed.
	Frames []byte
}

// Encode returns the reply's payload.
func (e Entries) Encode() []byte {
	return append(codec.AppendUvarints(nil, e.Cluster, e.Applied), e.Frames...)
}

// DecodeEntries reads what Encode wrote.
func DecodeEntries(payload []byte) (Entries, error) {
	r := codec.NewReader(payload)
	e := Entries{Cluster: r.Uvarint(), Applied: r.Uvarint(), Frames: r.Rest()}
	return e, r.Close()
}

// EncodeChunk returns the request of KindChunk, whose reply is the bytes of a snapshot or a pack from an offset on.
func EncodeChunk(name string, offset uint64) []byte {
	return codec.AppendUvarints(codec.AppendBytes(nil, name), offset)
}

// DecodeChunk reads what EncodeChunk wrote.
func DecodeChunk(payload []byte) (name string, offset uint64, err error) {
	r := codec.NewReader(payload)
	name, offset = string(r.Bytes()), r.Uvarint()
	return name, offset, r.Close()
}

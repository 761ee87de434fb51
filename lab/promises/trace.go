package main

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"time"
)

const (
	traceFile    = "trace.json.gz"
	traceVersion = 6
)

// An instant is in Unix microseconds, on the recorder's monotonic clock.
type instant int64

const (
	millisecond instant = 1000
	second              = 1000 * millisecond
	never       instant = math.MaxInt64
)

var started = time.Now()

func now() instant { return instant(started.UnixMicro() + time.Since(started).Microseconds()) }

// A trace is all that the clients sent and got back. The rules read nothing else.
type trace struct {
	Version   int
	AuditKey  string // from init, and not from the service
	Replicas  int
	Scenario  string // if the faults were made by the check itself
	Carries   bool   `json:",omitempty"`
	Checks    []*check
	Refused   []reply // clients' asks that got no challenge
	NoLooks   []refusedLook
	SpareAsks []reply // with an API key that may be revoked
	Flood     []batch
	Reads     []read
	Erasures  []erasure
	Servers   []server
	SetAside  []setAside
	Rushes    []rush
	harm

	// Read once the faults have ended.
	Keys     []signingKey
	Listings []listing
	Logs     map[string][]verdict
	Verified map[string]bool // by tenant: `regioncheck verify` passed its export
	Links    []link
	Bucket   []version // in the order in which they were put
	Unended  string    // why the faults or the last reads could not be made
	Unread   bool      // the logs are not whole
}

// A reply is how one request, or one item of a batch, ended. Status 0 means that no answer came.
type reply struct {
	Sent, Ended instant
	Status      int
	Via         string // the coordinator
	Code        string `json:",omitempty"`
	Asker       string `json:",omitempty"` // the tenant, if an ask was refused
	RetryAfter  bool   `json:",omitempty"`
	Streamed    bool   `json:",omitempty"`
}

// A refusedLook is an ask for a second look that got no challenge.
type refusedLook struct {
	reply
	After string // the challenge whose token it carried
}

// A batch is one request of the flood. Its reply is that of the last ask that got no challenge, if there is one.
type batch struct {
	reply
	Asks, Issued int
}

// A check is one challenge's life.
type check struct {
	Kind        string
	Tenant      string
	Holders     []point // where the key was
	Ask         ask
	ByAgent     bool `json:",omitempty"` // so the service chose the context
	Asked       reply
	Challenge   challenge
	Exchanges   []exchange
	Submissions []submission
}

type exchange struct {
	Verifier string
	Probes   []probe
	Report   []byte
	Lie      bool `json:",omitempty"` // the report was signed with a false round trip
}

type probe struct {
	Nonce         []byte
	Got, Answered instant
}

type submission struct {
	reply
	Reports [][]byte
	Verdict *verdict
}

// The kinds of read.
const (
	readPage    = "page"
	readTail    = "tail"
	readSubject = "subject"
	readHead    = "head"
	readOne     = "one"
	readExport  = "export"
	readBackup  = "backup"
	readKeys    = "keys"

	readCheckpoint  = "checkpoint"
	readConsistency = "consistency"
	readInclusion   = "inclusion"
	readExtract     = "extract"
	readStatement   = "statement"
)

type read struct {
	reply
	Kind      string
	Tenant    string
	After     uint64
	Next      uint64
	More      bool
	Subject   string `json:",omitempty"`
	Challenge string `json:",omitempty"`
	Head      string `json:",omitempty"` // its token
	Region    string `json:",omitempty"`
	Entries   []entry
	Redacted  []verdict `json:",omitempty"` // those of the entries that were

	Checkpoint *checkpoint `json:",omitempty"`
	Proof      *treeProof  `json:",omitempty"`
	Note       string      `json:",omitempty"` // an extract's checkpoint
	Statement  string      `json:",omitempty"` // its token
	Failure    string      `json:",omitempty"` // why `regioncheck verify` refused the file
}

func (r *read) add(v verdict) {
	r.Entries = append(r.Entries, entryOf(v))
	if v.Redacted != nil {
		r.Redacted = append(r.Redacted, v)
	}
}

// An entry stands for a verdict that was read. The chain hash covers its record and all before it.
type entry struct {
	Seq       uint64 `json:"seq"`
	Challenge string `json:"challenge"`
	Outcome   string `json:"outcome"`
	Chain     string `json:"chain"`
}

// A setAside is one page of the verdicts that a recovery set aside.
type setAside struct {
	reply
	Tenant   string
	Verdicts []verdict
}

// harm is what was done to the nodes.
type harm struct {
	Faults   []fault
	Periods  []period
	Excuses  []period
	Losses   []loss
	Barred   []fault   // the times in which a writer may only read the bucket
	Steps    []instant // of most replicas' or verifiers' clocks
	Changes  []change
	Commands []command
}

// A period is a time throughout which the cluster was in a state of which the docs make a promise.
// Unless it says otherwise, the promise is a new verdict.
type period struct {
	Kind      string
	From, To  instant
	Stops     bool    `json:",omitempty"` // no answer takes the ledger's word
	ReadsOnly bool    `json:",omitempty"` // reads are answered
	Each      bool    `json:",omitempty"` // each coordinator returns a new CONFIRMED, with the right date, or under ReadsOnly answers a read
	Seamless  bool    `json:",omitempty"` // every challenge that is submitted in time gets its verdict
	Copied    instant `json:",omitempty"` // of a rollback: when the old disks were current
}

// The kinds of excuse, each a limit that the docs state.
const (
	oneVoter       = "a restored ledger has one voter"
	clocksBehind   = "most replicas' clocks are behind"
	clocksAllWrong = "all clocks are wrong alike"
)

// A loss is a restore or a force, at To. It may take the verdicts that were first given after From, and no others.
type loss struct {
	From, To  instant
	NewKeys   bool `json:",omitempty"` // the whole cluster was recovered, so old challenges' tokens are refused
	Unnoticed bool `json:",omitempty"` // it is a rollback that no node outlived
}

// A change to the catalog had been saved at the instant.
type change struct {
	Kind, Name string
	At         instant
}

const (
	revokedKey      = "key revoked"
	revokedVerifier = "verifier revoked"
	redrawnBorder   = "border redrawn"
)

// A command is one of the operator's, whose exit code the docs promise.
type command struct {
	What        string
	MustSucceed bool
	Failure     string `json:",omitempty"`
}

// The kinds of period in the scripts. Drills name their own.
const (
	rolledBack  = "with every disk rolled back"
	broughtBack = "with the newer disks brought back"
	oneNewDisk  = "after all but one disk was rolled back"
	twoDead     = "with two of five dead, after a third restarted"
)

// A fault is a time throughout which a node is known to have been dead, frozen, cut off or slow.
type fault struct {
	Node, Kind string
	From, To   instant
}

const (
	killed    = "kill"
	paused    = "pause"
	cutOff    = "cut"
	slow      = "slow clock"
	foundSlow = "slow clock that was found"
)

func (t *trace) write(path string) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	packed, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	return errors.Join(json.NewEncoder(packed).Encode(t), packed.Close(), file.Close())
}

func readTrace(path string) (*trace, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	packed, err := gzip.NewReader(file)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	var t trace
	if err := json.NewDecoder(packed).Decode(&t); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if t.Version != traceVersion {
		return nil, fmt.Errorf("%s has version %d, and this program reads %d", path, t.Version, traceVersion)
	}
	return &t, nil
}

// parseHarm reads what was done to nodes on other machines. It trims each fault by what their clocks may differ.
func parseHarm(text string) (h harm, _ error) {
	const skew = 100 * millisecond
	for line := range strings.Lines(text) {
		var f fault
		_, err := fmt.Sscan(line, &f.Node, &f.Kind, &f.From, &f.To)
		from, to := f.From*millisecond, f.To*millisecond
		if err != nil {
			f.Kind = ""
		}
		switch f.Kind {
		case killed, paused, cutOff:
			h.Faults = append(h.Faults, fault{f.Node, f.Kind, from + skew, to - skew})
		case "behind", "wrong", "alone":
			excuse := map[string]string{"behind": clocksBehind, "wrong": clocksAllWrong, "alone": oneVoter}[f.Kind]
			h.Excuses = append(h.Excuses, period{Kind: excuse, From: from, To: to})
			if excuse != oneVoter {
				h.Steps = append(h.Steps, from, to)
			}
		case "loss", "recovery":
			h.Losses = append(h.Losses, loss{From: from, To: to, NewKeys: f.Kind == "recovery"})
		case "revoked":
			h.Changes = append(h.Changes, change{revokedVerifier, f.Node, to + skew})
		case "barred":
			h.Barred = append(h.Barred, fault{realLedger, "after " + f.Node, from + skew, to - skew})
		case "normal", "serves", "reads", "stops":
			h.Periods = append(h.Periods, period{
				Kind: "after " + f.Node, From: from, To: to, Each: f.Kind == "normal", ReadsOnly: f.Kind == "reads", Stops: f.Kind == "stops",
			})
		default:
			return h, fmt.Errorf("the line %q is not NAME KIND FROM_MS TO_MS, with a kind of docs/lab/promises.md", line)
		}
	}
	return h, nil
}

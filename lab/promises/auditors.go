package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"time"

	"golang.org/x/mod/sumdb/tlog"
)

type checkpoint struct {
	Size int64     `json:"size"`
	Root tlog.Hash `json:"root"`
	Note string    `json:"note"`
	Head struct {
		Token string `json:"token"`
	} `json:"head"`
}

// A treeProof is of consistency with the tree of Old leaves, or else of the inclusion of the verdict Seq.
type treeProof struct {
	Since         instant     `json:"since"` // when the checkpoint of that size was asked for
	Size          int64       `json:"size"`
	Old           int64       `json:"old,omitempty"`
	Seq           uint64      `json:"seq,omitempty"`
	Index         int64       `json:"index"`
	PreviousChain string      `json:"previous_chain,omitempty"`
	Hashes        []tlog.Hash `json:"hashes"`
}

// A link is how the commands of docs/checkpoints.md ended, when they compared a kept checkpoint with the last one.
type link struct {
	Tenant, Note string
	Exit         int
	Failure      string `json:",omitempty"`
}

// keepCheckpoints asks for checkpoints, and for proofs that each begins with an earlier one and holds an earlier verdict.
func (r *recorder) keepCheckpoints(ctx context.Context, tenant string) {
	var kept []*checkpoint
	for sleep(ctx, 200*time.Millisecond) {
		done := read{Kind: readCheckpoint, Tenant: tenant}
		done.reply = r.service.call(ctx, "/v1/audit/checkpoint", r.keys[tenant], nil, &done.Checkpoint)
		if r.noteRead(done); !done.ok() || done.Checkpoint.Size == 0 {
			continue
		}
		size := done.Checkpoint.Size
		kept = append(kept, done.Checkpoint)
		if old := kept[rand.IntN(len(kept))].Size; old <= size {
			var got treeProof
			answer := r.service.call(ctx, fmt.Sprintf("/v1/audit/consistency?old=%d&size=%d", old, size), r.keys[tenant], nil, &got)
			got.Since, got.Old, got.Size = done.Sent, old, size
			r.noteRead(read{reply: answer, Kind: readConsistency, Tenant: tenant, Proof: &got})
		}
		seq, got := unverified(kept[rand.IntN(len(kept))].Head.Token).Seq, []treeProof{}
		answer := r.service.call(ctx, fmt.Sprintf("/v1/audit/inclusions?size=%d&seq=%d", size, seq), r.keys[tenant], nil, &got)
		proof := append(got, treeProof{})[0]
		proof.Since, proof.Seq, proof.Size = done.Sent, seq, size
		r.noteRead(read{reply: answer, Kind: readInclusion, Tenant: tenant, Proof: &proof})
	}
}

// makeExtracts asks for some subject's extract now and again. Faults may interrupt one.
func (r *recorder) makeExtracts(ctx context.Context, tenant string) {
	for sleep(ctx, 5*time.Second) {
		file, _ := r.extract(ctx, read{Tenant: tenant, Subject: fmt.Sprint("subject-", rand.IntN(subjects))})
		_ = os.Remove(file)
	}
}

// extract writes the extract of a subject or a region, and notes what it holds and how `regioncheck verify` judges it.
func (r *recorder) extract(ctx context.Context, done read) (file string, _ error) {
	done.Kind, done.reply = readExtract, reply{Sent: now(), Status: http.StatusOK}
	file, selection := r.site.path(fmt.Sprint("extract-", done.Tenant, "-", done.Sent, ".jsonl")), []string{"--subject", done.Subject}
	if done.Region != "" {
		selection = []string{"--region", done.Region}
	}
	if _, err := r.site.command(ctx, nil, append([]string{"audit", "export", file, "--tenant", done.Tenant}, selection...)...); err != nil {
		return file, err
	}
	done.Ended = now()
	text, err := os.ReadFile(file)
	for line := range bytes.Lines(text) {
		var member struct {
			Export  struct{ Checkpoint string }
			Verdict *struct {
				verdict
				Chain string
			}
		}
		err = errors.Join(err, json.Unmarshal(line, &member))
		done.Note += member.Export.Checkpoint
		if v := member.Verdict; v != nil {
			done.add(v.verdict)
			done.Entries[len(done.Entries)-1].Chain = v.Chain
		}
	}
	if err == nil {
		err = r.verify(ctx, file)
	}
	if err != nil {
		done.Failure = err.Error()
	}
	r.noteRead(done)
	return file, nil
}

// verify is offline, so it is given the time to finish.
func (r *recorder) verify(ctx context.Context, file string, args ...string) error {
	_, err := r.site.command(context.WithoutCancel(ctx), nil, append([]string{"verify", file, "--key", r.trace.AuditKey, "--lab"}, args...)...)
	return err
}

// lastExtracts makes an extract of the whole region. Then it has the commands link one subject's to
// the first checkpoint that was served, and to the last before each loss.
func (r *recorder) lastExtracts(ctx context.Context, tenant string) error {
	var file string
	for _, selection := range []read{{Tenant: tenant, Region: region}, {Tenant: tenant, Subject: "subject-0"}} {
		if err := until(ctx, func() (err error) { file, err = r.extract(ctx, selection); return err }); err != nil {
			return err
		}
	}
	served := slices.DeleteFunc(slices.Clone(r.trace.Reads), func(c read) bool {
		return c.Kind != readCheckpoint || c.Tenant != tenant || !c.ok() || c.Checkpoint.Size == 0
	})
	for i, c := range served {
		last := func(l loss) bool { return c.Sent < l.To && (i+1 == len(served) || l.To <= served[i+1].Sent) }
		if i > 0 && !slices.ContainsFunc(r.trace.Losses, last) {
			continue
		}
		kept, proof := r.site.path("kept.checkpoint"), r.site.path("proof.json")
		if err := os.WriteFile(kept, []byte(c.Checkpoint.Note), 0o600); err != nil {
			return err
		}
		printed, err := r.site.command(ctx, nil, "audit", "prove", kept, file, "--tenant", tenant)
		if err == nil {
			err = errors.Join(os.WriteFile(proof, printed, 0o600), r.verify(ctx, file, "--kept", kept, "--proof", proof))
		}
		done := link{Tenant: tenant, Note: c.Checkpoint.Note}
		if exit, ok := errors.AsType[*exec.ExitError](err); ok {
			done.Exit, done.Failure = exit.ExitCode(), err.Error()
		} else if err != nil {
			return err
		}
		r.trace.Links = append(r.trace.Links, done)
	}
	return nil
}

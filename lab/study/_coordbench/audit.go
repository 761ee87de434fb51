package main

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/go-json-experiment/json"
	"golang.org/x/sync/errgroup"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/challenge"
	"regioncheck/internal/protocol/record"
	"regioncheck/internal/protocol/wire"
	"regioncheck/lab/world"
)

func fetchKeys(ctx context.Context, c *client.Client) (keys api.JWKS) {
	check(c.Do(ctx, "GET", "/v1/keys", nil, &keys))
	return keys
}

// audit checks every verdict: its signature, that its claims are byte for byte what this program's judge and encoder
// make of the reports, that the fields beside the token agree, that no number is used twice, and that no cheater passed.
func audit(j job, keys api.JWKS) {
	key, _ := keys.Keys[0].PublicKey()
	signer, verifiers := must(sig.NewChecker(sig.PublicKey(key))), map[string]*record.Verifier{}
	for _, v := range must(world.Fleet("planned")) {
		_, state, err := credentials.Load(filepath.Join(j.Dir, v.ID))
		if err != nil && os.Getenv("COORDBENCH_OHIO") != "" {
			continue
		}
		check(err)
		verifiers[v.ID] = must(record.NewVerifier(api.Listing{
			Verifier: v.ID, Metro: v.Metro, Position: api.Point(v.Position), ErrorKm: v.ErrorKm, Key: credentials.ReportSigner(state.Secrets[0]).Public().String(),
		}))
	}
	var answers [][]byte
	for rest := must(os.ReadFile(filepath.Join(j.Dir, "answers"))); len(rest) > 0; {
		size := 5 + int(binary.LittleEndian.Uint16(rest[5:]))
		answers, rest = append(answers, rest[:size]), rest[size:]
	}
	var mu sync.Mutex
	counts, seqs := map[string]int{}, map[uint64]bool{}
	var all errgroup.Group
	all.SetLimit(6)
	for chunk := range slices.Chunk(answers, 256) {
		all.Go(func() error {
			var batch sig.Batch
			cases, payloads, beside, hints := make([]record.Case, len(chunk)), make([][]byte, len(chunk)), make([][]byte, len(chunk)), 0
			for i, a := range chunk {
				rest := a[7:]
				field := func() (f []byte) {
					size := 2 + int(binary.LittleEndian.Uint16(rest))
					f, rest = rest[2:size], rest[size:]
					return f
				}
				raw, token := must(base64.RawURLEncoding.DecodeString(string(field()))), field()
				beside[i] = field()
				hints, rest = hints+int(rest[0]), rest[1:]
				terms := termsIn(raw[4 : len(raw)-16])
				rec := &record.Record{Tag: 1, Challenge: terms, Measurements: make([]record.Measurement, len(terms.Picks))}
				for len(rest) > 0 {
					report := field()
					name := must(wire.ParseReport(report)).Verifier
					rec.Measurements[slices.IndexFunc(terms.Picks, func(p challenge.Pick) bool { return p.Verifier == name })].Report = report
				}
				cases[i] = record.Case{Record: rec, Region: must(world.Region(terms.Region))}
				for _, p := range terms.Picks {
					cases[i].Verifiers = append(cases[i].Verifiers, verifiers[p.Verifier])
				}
				parts := strings.Split(string(token), ".")
				batch.Add(signer, token[:bytes.LastIndexByte(token, '.')], [64]byte(must(base64.RawURLEncoding.DecodeString(parts[2]))))
				payloads[i] = must(base64.RawURLEncoding.DecodeString(parts[1]))
			}
			record.Decide(cases...)
			signed := batch.Check()
			for i, c := range cases {
				var got api.Claims
				check(json.Unmarshal(payloads[i], &got))
				want := c.Record.Claims(c.Record.Encode(), record.Place{Seq: got.Seq, TimeMs: got.SavedMs})
				want.Chain, want.EvidenceHash = got.Chain, got.EvidenceHash // The record has a random tag.
				result := string(got.Outcome)
				mu.Lock()
				switch {
				case !signed[i] || seqs[got.Seq] || got.Context != "wager-"+strconv.Itoa(int(binary.LittleEndian.Uint32(chunk[i][1:]))):
					result = "WRONG-token"
				case !bytes.Equal(beside[i], digest(nil, &got.Finding, got.Subject, got.SavedMs)):
					result = "WRONG-fields"
				case chunk[i][0] != 0 && got.Outcome == api.Confirmed:
					result = "WRONG-cheater"
				case got.Counted < want.Counted:
					result = "verifier-was-down"
				case !bytes.Equal(payloads[i], must(json.Marshal(&want))):
					result = "WRONG-claims"
				}
				counts[result]++
				seqs[got.Seq] = true
				mu.Unlock()
			}
			mu.Lock()
			defer mu.Unlock()
			counts["retry-hints"] += hints
			return nil
		})
	}
	check(all.Wait())
	fmt.Printf("   audit %s: %d answers, confirmed %.2f%%, %v\n", j.Label, len(answers), 100*float64(counts["CONFIRMED"])/float64(len(answers)), counts)
}

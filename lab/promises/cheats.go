package main

import (
	"crypto/ed25519"
	"encoding/binary"
	"encoding/json"
	"os"
	"slices"
)

// The waivers of docs/judge.md.
const (
	waiveAnchor = "anchor"
	waiveLiar   = "survive_liar"
)

// cheatsPolicies are what is asked of a cheater. Under the waivers its cheat must sometimes work, which shows that it is real.
var cheatsPolicies = []policy{
	{}, {}, {}, {}, {TwoAnchors: true}, {Waive: []string{waiveAnchor}}, {Waive: []string{waiveLiar}}, {Waive: []string{waiveAnchor, waiveLiar}},
}

// spreadCopies puts a copy of the key beyond each edge. Together they seem to be where the prover claims to be.
func (v *visit) spreadCopies() {
	beyond := 0.02 + v.random.Float64()/2
	v.prover.holders = []point{{north + beyond, -104.9}, {south - beyond, -104.6}, {39.06, west - beyond}, {39.35, east + beyond}}
	v.policies = cheatsPolicies
}

// bribe has the prover claim to be beside a verifier on the other side of the border, which will lie for it or against it.
func (v *visit) bribe() {
	names := []string{"v1", "v2", "v3", "v4"}
	if v.prover.holders[0].inside() {
		names = []string{"v5", "v6", "v7", "v11"}
	}
	v.liar = names[v.random.IntN(len(names))]
	v.prover.seems, v.policies = verifierPlaces[v.liar].point, cheatsPolicies
}

// lie submits the liar's report with a round trip of a few kilometres, signed again with its own key.
func (v *visit) lie() {
	v.measured()
	for i, e := range v.check.Exchanges {
		if r, ok := parseReport(e.Report); ok && r.timesTheKey(v.check, e) && e.Verifier == v.liar {
			body := slices.Clone(r.body)
			body[1] = statusMeasured
			binary.BigEndian.PutUint32(body[rttOffset:], 2000)
			if key := v.site.reportKey(v.liar); key != nil {
				e.Report, e.Lie = slices.Concat(body, ed25519.Sign(key, reportMessage(v.check, e.Verifier, body))), true
				v.check.Exchanges[i] = e
			}
		}
	}
	v.submit(v.check.reports())
}

// reportKey takes a verifier's key from its credentials. A run in which that never works fails, for want of a lie.
func (s *site) reportKey(name string) ed25519.PrivateKey {
	var node struct{ Secrets [][]byte }
	text, _ := os.ReadFile(s.credentials(name) + "/node.json")
	if json.Unmarshal(text, &node) != nil || len(node.Secrets) == 0 || len(node.Secrets[0]) != ed25519.SeedSize {
		return nil
	}
	return ed25519.NewKeyFromSeed(node.Secrets[0])
}

package coordload

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/go-json-experiment/json"
	"github.com/golang-jwt/jwt/v5"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/lab/study/rig"
)

// One verdict in sampleEvery has its token checked by a stock library. The last auditLength are judged again offline.
const sampleEvery, auditLength = 32, 20_000

// examine says what is wrong with a verdict.
func (l *load) examine(k *look, body []byte) error {
	outcome := api.Outcome(field(body, `"outcome":"`))
	switch {
	case !bytes.Equal(field(body, `"challenge":"`), k.id):
		return errors.New("the verdict is of another challenge")
	case outcome == api.Confirmed && k.outside:
		return errors.New("a prover outside was confirmed")
	case outcome == api.Rejected && !k.outside:
		return errors.New("a prover inside was rejected")
	case outcome == api.Confirmed:
		k.confirmed.Store(true)
	}
	if k.forged || rand.N(sampleEvery) == 0 {
		return l.examineClosely(k, body)
	}
	return nil
}

func (l *load) examineClosely(k *look, body []byte) error {
	var verdict api.Verdict
	if err := json.Unmarshal(body, &verdict); err != nil {
		return err
	}
	countsForgery := func(m api.Measurement) bool { return m.Verifier == k.reporters[0].ID && m.Counted }
	if k.forged && (verdict.Evidence == nil || slices.ContainsFunc(verdict.Evidence.Measurements, countsForgery)) {
		return errors.New("the evidence does not show that a forged report was discarded")
	}
	claims := jwt.MapClaims{}
	keyOf := func(token *jwt.Token) (any, error) { return l.signing[fmt.Sprint(token.Header["kid"])], nil }
	if _, err := jwt.ParseWithClaims(verdict.Token, claims, keyOf, jwt.WithValidMethods([]string{"EdDSA"})); err != nil {
		return err
	}
	if claims["challenge"] != verdict.Challenge || claims["outcome"] != string(verdict.Outcome) || claims["seq"] != float64(verdict.Seq) {
		return errors.New("the token says something else")
	}
	return nil
}

// audit judges the latest verdicts again, as an auditor would.
func (b *bench) audit(ctx context.Context, out io.Writer) error {
	service, err := b.cluster.Client(b.cluster.APIKey)
	if err != nil {
		return err
	}
	defer service.Close()
	head, err := service.Head(ctx)
	if err != nil {
		return err
	}
	path, after := filepath.Join(b.turn.Dir, "export"), head.Seq-min(head.Seq, auditLength)
	if _, err := evidence.Export(ctx, service, path, evidence.ExportOptions{After: after}); err != nil {
		return err
	}
	export, err := os.Open(path)
	if err != nil {
		return err
	}
	defer func() { _ = export.Close() }()
	summary, err := evidence.Verify(ctx, export, evidence.VerifyOptions{AuditKey: b.cluster.AuditKey, After: after})
	if err != nil {
		return fmt.Errorf("%w: %w", rig.ErrWrong, err)
	}
	fmt.Fprintf(out, "The last %d of %d verdicts verify offline: %v\n", head.Seq-after, head.Seq, summary.Outcomes)
	return nil
}

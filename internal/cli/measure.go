package cli

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"crypto/x509"
	"os"

	"github.com/spf13/cobra"

	"regioncheck/api"
	"regioncheck/prover"
)

// caFile names the file of the cluster's authority, if any, and says whether it can be read again, as a pipe cannot.
func (a *app) caFile() (file string, lasting bool) {
	file = a.ca
	if a.cell == "" { // The environment's may be another cell's.
		file = cmp.Or(file, os.Getenv("REGIONCHECK_CA"))
	}
	info, err := os.Stat(file)
	return file, err == nil && info.Mode().IsRegular() && file != "-"
}

// verifiersRoots vouch for a verifier's WebSocket, which may show a public certificate or one of the cluster's. Nil means the system's.
func (a *app) verifiersRoots(cmd *cobra.Command) *x509.CertPool {
	file, lasting := a.caFile()
	if !lasting {
		return nil
	}
	roots, _ := x509.SystemCertPool()
	if roots == nil {
		roots = x509.NewCertPool()
	}
	pem, _ := readText(cmd, file) // The client has read it, and UDP needs none.
	roots.AppendCertsFromPEM(pem)
	return roots
}

// measure is prover.Measure. Trouble with the data is only a warning, so that a verdict tells the tenant of it.
func (a *app) measure(ctx context.Context, cmd *cobra.Command, p prover.Prover, challenge *api.Challenge, key ed25519.PrivateKey, warn func(error)) ([][]byte, error) {
	p.RootCAs = a.verifiersRoots(cmd)
	if challenge.Data == "" {
		return p.Measure(ctx, challenge, key)
	}
	data, err := a.openData(challenge.Data)
	if err != nil {
		warn(err)
		return p.Measure(ctx, challenge, key)
	}
	defer data.Close()
	p.Data = data
	reports, err := p.Measure(ctx, challenge, key)
	if data.Err() != nil {
		warn(data.Err())
	}
	return reports, err
}

package install

import (
	"context"
	"crypto/x509"
	"net/http"
	"os"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// Join trades a token for a node's credentials, which it writes to dir. The client needs no API key.
func Join(ctx context.Context, c *client.Client, token, dir string) (api.NodeSpec, error) {
	var welcome enrol.Welcome
	// A token is spent once, so find out first whether the folder will do.
	if err := prepare(dir); err != nil {
		return welcome.Spec, err
	}
	key, err := identity.NewKey()
	if err != nil {
		return welcome.Spec, err
	}
	report, reader := credentials.NewSecret(), credentials.NewSecret()
	request := enrol.JoinRequest{Token: token, ReportKey: credentials.ReportSigner(report).Public()}
	if request.CertificateKey, err = key.PublicKey.Bytes(); err != nil {
		return welcome.Spec, err
	}
	if request.ReaderKey, err = keyring.ReaderKey(reader); err != nil {
		return welcome.Spec, err
	}
	if err := c.Do(ctx, http.MethodPost, enrol.JoinPath, &request, &welcome); err != nil {
		return welcome.Spec, err
	}
	cert, err := x509.ParseCertificate(welcome.Certificate)
	if err != nil {
		return welcome.Spec, err
	}
	secrets := map[identity.Role][]credentials.Secret{identity.Verifier: {report}, identity.Coordinator: {reader}}
	state := credentials.State{Spec: welcome.Spec, Secrets: secrets[identity.Role(welcome.Spec.Role)], Cluster: welcome.Cluster}
	return welcome.Spec, credentials.Create(dir, state, cert, key)
}

func prepare(dir string) error {
	if err := credentials.Vacant(dir); err != nil {
		return err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	// This fails unless the folder is the caller's own.
	return os.Chmod(dir, 0o700)
}

package install

import (
	"context"
	"crypto/x509"
	"errors"
	"net/http"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/keyring"
)

// ErrUnarchived means that Join has written the credentials, and that the archive or most replicas lack the revocation of those before them.
var ErrUnarchived = errors.New("the old machine's credentials are revoked, but the archive does not have that yet, or most replicas do not, " +
	"so a loss of replicas could undo it: start this node, and see 'regioncheck status'")

// Join trades a token for a node's credentials, which it writes to dir. The client needs no API key.
// If it is interrupted, it can be called again with the same token, or with one that replaces the node.
func Join(ctx context.Context, c *client.Client, token, dir string) (api.NodeSpec, error) {
	var welcome enrol.Welcome
	joining, err := credentials.BeginJoining(dir)
	if err != nil {
		return welcome.Spec, err
	}
	key, err := joining.CertificateKey()
	if err != nil {
		return welcome.Spec, err
	}
	report, reader := joining.Report, joining.Reader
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
	if err := credentials.Create(dir, state, cert, key); err != nil {
		return welcome.Spec, err
	}
	if err := credentials.EndJoining(dir); err != nil || !welcome.Unarchived {
		return welcome.Spec, err
	}
	return welcome.Spec, ErrUnarchived
}

package operator

import (
	"context"
	"net/http"

	"regioncheck/api"
)

// SetRecoveryKey replaces the cluster's recovery key. It needs an admin key.
func (c *Client) SetRecoveryKey(ctx context.Context, key api.RecoveryKey) error {
	return c.Do(ctx, http.MethodPut, "/v1/keyring/recovery", &key, nil)
}

// RecoverAdminKey returns a new admin key, with its secret. It needs no API key.
func (c *Client) RecoverAdminKey(ctx context.Context, proof api.RecoveryProof) (api.APIKey, error) {
	return answer[api.APIKey](ctx, c, http.MethodPost, "/v1/api-keys/recover", &proof)
}

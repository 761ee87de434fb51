package operator

import (
	"context"
	"net/http"
	"net/url"

	"regioncheck/api"
)

// Keyring describes the keys that coordinators share. It needs an operator's key.
func (c *Client) Keyring(ctx context.Context) (api.Keyring, error) {
	return answer[api.Keyring](ctx, c, http.MethodGet, "/v1/keyring", nil)
}

// StageKey adds a key that is accepted but not used yet, or returns the one that is staged
// already. It needs an admin key, as do the calls below.
func (c *Client) StageKey(ctx context.Context, kind api.KeyKind) (api.Key, error) {
	return answer[api.Key](ctx, c, http.MethodPost, "/v1/keyring?"+url.Values{"kind": {string(kind)}}.Encode(), nil)
}

// Endorse records the audit key's endorsements of signing keys.
func (c *Client) Endorse(ctx context.Context, endorsements api.Endorsements) error {
	return c.Do(ctx, http.MethodPut, "/v1/keyring/endorsements", &endorsements, nil)
}

// ActivateKey puts a staged key to use. Without force the answer is retry-later until everyone
// who must know the key does.
func (c *Client) ActivateKey(ctx context.Context, id string, force bool) (api.Key, error) {
	return answer[api.Key](ctx, c, http.MethodPost, "/v1/keyring/"+url.PathEscape(id)+"/activate"+forced(force), nil)
}

// RevokeKey revokes a key that is not in use. Without force the answer is retry-later while a
// challenge or a node still depends on it.
func (c *Client) RevokeKey(ctx context.Context, id string, force bool) (api.Key, error) {
	return answer[api.Key](ctx, c, http.MethodPost, "/v1/keyring/"+url.PathEscape(id)+"/revoke"+forced(force), nil)
}

package operator

import (
	"context"
	"net/http"
	"net/url"

	"regioncheck/api"
)

// PutTenant adds a tenant or changes its settings. It needs an admin key.
func (c *Client) PutTenant(ctx context.Context, name string, settings api.TenantSettings) (api.Tenant, error) {
	return answer[api.Tenant](ctx, c, http.MethodPut, "/v1/tenants/"+url.PathEscape(name), &settings)
}

// Tenants lists the tenants. It needs an operator's key.
func (c *Client) Tenants(ctx context.Context) ([]api.Tenant, error) {
	return answer[[]api.Tenant](ctx, c, http.MethodGet, "/v1/tenants", nil)
}

// CreateAPIKey makes an API key, whose Secret cannot be read again. It needs an admin key.
func (c *Client) CreateAPIKey(ctx context.Context, key api.NewAPIKey) (api.APIKey, error) {
	return answer[api.APIKey](ctx, c, http.MethodPost, "/v1/api-keys", &key)
}

// APIKeys lists the API keys, or those of Config.Tenant. It needs an admin key.
func (c *Client) APIKeys(ctx context.Context) ([]api.APIKey, error) {
	return answer[[]api.APIKey](ctx, c, http.MethodGet, "/v1/api-keys", nil)
}

// RevokeAPIKey revokes the API key with that id. It needs an admin key.
func (c *Client) RevokeAPIKey(ctx context.Context, id string) (api.APIKey, error) {
	return answer[api.APIKey](ctx, c, http.MethodDelete, "/v1/api-keys/"+url.PathEscape(id), nil)
}

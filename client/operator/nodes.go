package operator

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"regioncheck/api"
)

// Status describes the cluster. It needs an operator's key.
func (c *Client) Status(ctx context.Context) (api.Status, error) {
	return answer[api.Status](ctx, c, http.MethodGet, "/v1/status", nil)
}

// Impact says what stopping the nodes together would do. A name may be a pattern such as "abq-*".
// It needs an operator's key.
func (c *Client) Impact(ctx context.Context, nodes ...string) (api.Impact, error) {
	return answer[api.Impact](ctx, c, http.MethodGet, "/v1/impact?"+url.Values{"node": nodes}.Encode(), nil)
}

// ImpactOf judges the cluster that a proposal would leave. It changes nothing, and needs an operator's key.
func (c *Client) ImpactOf(ctx context.Context, proposal api.Proposal) (api.Impact, error) {
	return answer[api.Impact](ctx, c, http.MethodPost, "/v1/impact", &proposal)
}

// Nodes lists the cluster's nodes. It needs an operator's key.
func (c *Client) Nodes(ctx context.Context) ([]api.Node, error) {
	return answer[[]api.Node](ctx, c, http.MethodGet, "/v1/nodes", nil)
}

// ArchivedNodes is Nodes, but succeeds only once the ledger's archive, if any, has all that has been revoked so far.
func (c *Client) ArchivedNodes(ctx context.Context) ([]api.Node, error) {
	return answer[[]api.Node](ctx, c, http.MethodGet, "/v1/nodes?archived=true", nil)
}

// Invite returns a token with which one machine can join. It needs an admin key, as do the calls below.
func (c *Client) Invite(ctx context.Context, invitation api.Invitation) (api.JoinToken, error) {
	return answer[api.JoinToken](ctx, c, http.MethodPost, "/v1/join-tokens", &invitation)
}

// Invitations lists the nodes' join tokens that still work.
func (c *Client) Invitations(ctx context.Context) ([]api.OpenInvitation, error) {
	return answer[[]api.OpenInvitation](ctx, c, http.MethodGet, "/v1/join-tokens", nil)
}

// RevokeInvitation revokes the named node's join token.
func (c *Client) RevokeInvitation(ctx context.Context, name string) error {
	return c.Do(ctx, http.MethodDelete, "/v1/join-tokens/"+url.PathEscape(name), nil, nil)
}

// EditNode changes what is said of a node. It keeps its role, and only a verifier can change its address.
// It is refused if it moves a verifier that a region cannot do without until the next survey.
func (c *Client) EditNode(ctx context.Context, spec api.NodeSpec) error {
	return c.Do(ctx, http.MethodPut, "/v1/nodes/"+url.PathEscape(spec.Name), &spec, nil)
}

// ForceEditNode is EditNode, even if the service suffers.
func (c *Client) ForceEditNode(ctx context.Context, spec api.NodeSpec) error {
	return c.Do(ctx, http.MethodPut, "/v1/nodes/"+url.PathEscape(spec.Name)+forced(true), &spec, nil)
}

// RemoveNode takes a node out of the cluster and revokes its certificates. Without force it is
// refused if that would harm the service.
func (c *Client) RemoveNode(ctx context.Context, name string, force bool) error {
	return c.Do(ctx, http.MethodDelete, "/v1/nodes/"+url.PathEscape(name)+forced(force), nil, nil)
}

// RotateNode tells a node to replace its own keys. Node.Rotating is false once it has. It is refused for a
// verifier that a region cannot do without meanwhile.
func (c *Client) RotateNode(ctx context.Context, name string) error {
	return c.Do(ctx, http.MethodPost, "/v1/nodes/"+url.PathEscape(name)+"/rotate", nil, nil)
}

// ForceRotateNode is RotateNode, even if the service suffers.
func (c *Client) ForceRotateNode(ctx context.Context, name string) error {
	return c.Do(ctx, http.MethodPost, "/v1/nodes/"+url.PathEscape(name)+"/rotate"+forced(true), nil, nil)
}

// Drain keeps the verifiers out of new challenges. Without force it is refused if a region would
// stop being surrounded.
func (c *Client) Drain(ctx context.Context, force bool, verifiers ...string) (api.Impact, error) {
	query := url.Values{"node": verifiers, "force": {strconv.FormatBool(force)}}
	return answer[api.Impact](ctx, c, http.MethodPost, "/v1/drain?"+query.Encode(), nil)
}

// DrainWeighed is Drain for a caller that has weighed the regions' confirmed shares itself, while the verifiers in
// without were draining. It is refused if another has been drained since, and makes Drain's other tests.
func (c *Client) DrainWeighed(ctx context.Context, without []string, verifiers ...string) (api.Impact, error) {
	query := url.Values{"node": verifiers, "weighed_without": {strings.Join(without, ",")}}
	return answer[api.Impact](ctx, c, http.MethodPost, "/v1/drain?"+query.Encode(), nil)
}

// A DrainLease is a drain that ends by itself, from cluster version 3 on.
type DrainLease struct {
	Verifiers []string
	For       time.Duration
	// Weighed and Without are as in DrainWeighed.
	Weighed bool
	Without []string
}

// LeaseDrain is Drain for a caller that may die before it can undrain.
func (c *Client) LeaseDrain(ctx context.Context, lease DrainLease) (api.Impact, error) {
	query := url.Values{"node": lease.Verifiers, "lease_seconds": {strconv.Itoa(max(1, int(lease.For.Seconds())))}}
	if lease.Weighed {
		query.Set("weighed_without", strings.Join(lease.Without, ","))
	}
	return answer[api.Impact](ctx, c, http.MethodPost, "/v1/drain?"+query.Encode(), nil)
}

// EndDrainLeases is Undrain, but leaves any drain that somebody has made with no lease.
func (c *Client) EndDrainLeases(ctx context.Context, verifiers ...string) error {
	return c.Do(ctx, http.MethodPost, "/v1/undrain?"+url.Values{"node": verifiers, "only_leases": {"true"}}.Encode(), nil, nil)
}

// Undrain lets new challenges name the verifiers again, and returns their names.
func (c *Client) Undrain(ctx context.Context, verifiers ...string) ([]string, error) {
	return answer[[]string](ctx, c, http.MethodPost, "/v1/undrain?"+url.Values{"node": verifiers}.Encode(), nil)
}

// Resurvey puts a verifier that was set aside back on probation.
func (c *Client) Resurvey(ctx context.Context, name string) error {
	return c.Do(ctx, http.MethodPost, "/v1/nodes/"+url.PathEscape(name)+"/resurvey", nil, nil)
}

// RevokeVerifier removes a verifier at once, and revokes every listing that it has had.
func (c *Client) RevokeVerifier(ctx context.Context, name string) ([]api.ListingRecord, error) {
	return answer[[]api.ListingRecord](ctx, c, http.MethodPost, "/v1/nodes/"+url.PathEscape(name)+"/revoke", nil)
}

func forced(force bool) string { return "?force=" + strconv.FormatBool(force) }

package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"regioncheck/api"
)

// uploadTimeout is as long as a coordinator waits for a request's body.
const uploadTimeout = 2 * time.Minute

// PutRegion uploads a boundary file as the region's next version. With an admin key and no Config.Tenant,
// the region is one that all tenants share.
func (c *Client) PutRegion(ctx context.Context, name string, file []byte, options api.RegionOptions) (api.Region, error) {
	query := url.Values{"where": options.Where, "ignore_member": options.IgnoreMembers}
	if options.Layer != "" {
		query.Set("layer", options.Layer)
	}
	if centre := options.Centre; centre != nil {
		query.Set("centre", fmt.Sprintf("%v,%v", centre.Lat, centre.Lon))
	}
	var stored api.Region
	err := c.call(ctx, uploadTimeout, http.MethodPut, "/v1/regions/"+url.PathEscape(name)+"?"+query.Encode(), file, &stored)
	return stored, err
}

// WithdrawRegion takes back a region's current version, which must have that hash.
func (c *Client) WithdrawRegion(ctx context.Context, name, hash string) (api.Withdrawal, error) {
	return answer[api.Withdrawal](ctx, c, http.MethodDelete, "/v1/regions/"+url.PathEscape(name)+"/versions/"+url.PathEscape(hash), nil)
}

// Regions lists the regions that the tenant can ask about.
func (c *Client) Regions(ctx context.Context) ([]api.Region, error) {
	return answer[[]api.Region](ctx, c, http.MethodGet, "/v1/regions", nil)
}

// Region returns the tenant's own region of that name, or else the shared one.
func (c *Client) Region(ctx context.Context, name string) (api.Region, error) {
	return answer[api.Region](ctx, c, http.MethodGet, "/v1/regions/"+url.PathEscape(name), nil)
}

// RegionShape returns the version of a region that has that hash.
func (c *Client) RegionShape(ctx context.Context, hash string) (api.Shape, error) {
	return answer[api.Shape](ctx, c, http.MethodGet, "/v1/shapes/"+url.PathEscape(hash), nil)
}

func besideRegion(name, what string) string {
	return "/v1/regions/" + url.PathEscape(name) + "/" + what
}

// PutRecheck sets a region's rule for how long its verdicts are fresh.
func (c *Client) PutRecheck(ctx context.Context, region string, rule api.Recheck) error {
	_, err := answer[api.Recheck](ctx, c, http.MethodPut, besideRegion(region, "recheck"), rule)
	return err
}

// RemoveRecheck takes back what PutRecheck set.
func (c *Client) RemoveRecheck(ctx context.Context, region string) error {
	_, err := answer[struct{}](ctx, c, http.MethodDelete, besideRegion(region, "recheck"), nil)
	return err
}

// PutZones uploads a boundary file as the next version of a region's exclusion zones. It replaces all of them.
func (c *Client) PutZones(ctx context.Context, region string, file []byte, options api.ZoneOptions) (api.ZoneLayer, error) {
	query := url.Values{"where": options.Where, "ignore_member": options.IgnoreMembers}
	if options.Layer != "" {
		query.Set("layer", options.Layer)
	}
	if options.NameBy != "" {
		query.Set("name_by", options.NameBy)
	}
	var stored api.ZoneLayer
	err := c.call(ctx, uploadTimeout, http.MethodPut, besideRegion(region, "zones?"+query.Encode()), file, &stored)
	return stored, err
}

// Zones returns the tenant's own exclusion zones for a region, or else the shared ones.
func (c *Client) Zones(ctx context.Context, region string) (api.ZoneLayer, error) {
	return answer[api.ZoneLayer](ctx, c, http.MethodGet, besideRegion(region, "zones"), nil)
}

// RemoveZones takes what PutZones uploaded out of use.
func (c *Client) RemoveZones(ctx context.Context, region string) error {
	_, err := answer[struct{}](ctx, c, http.MethodDelete, besideRegion(region, "zones"), nil)
	return err
}

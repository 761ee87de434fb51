package coordinator

import (
	"context"
	"errors"
)

// shapeNeededError sends a submission back to its caller's goroutine, so that the rest of its
// batch, which may be other tenants', does not wait while its region is fetched and decoded.
type shapeNeededError struct{ tenant, id string }

func (e *shapeNeededError) Error() string { return "the shape " + e.id + " is not decoded" }

// fetchedShape reports whether err was for want of a shape that is now ready.
func (c *Coordinator) fetchedShape(ctx context.Context, err error) bool {
	needed, ok := errors.AsType[*shapeNeededError](err)
	if !ok {
		return false
	}
	_, err = c.Catalog.Shape(ctx, needed.tenant, needed.id)
	return err == nil
}

package spread

import (
	"context"
	"errors"
	"net/http"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
)

var errNotRefused = errors.New("the coordinator did not refuse an unknown API key")

// syncEarlier has a coordinator of 0.5.1 or 0.6.0 read the ledger. Those lack syncPath. But they refuse an unknown API key
// only after a read of the ledger that began once the request had arrived, since the key might be new.
func (s *Spreader) syncEarlier(ctx context.Context, address string, answer *synced) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+address+"/v1/tenants", http.NoBody)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+catalog.NewSecret("none"))
	if codeOf(s.caller.Do(request, new(any))) != api.CodeUnauthorized {
		return errNotRefused
	}
	return s.caller.Post(ctx, address, "/v1/peer-health", struct{}{}, answer) // It gives the name.
}

func codeOf(err error) api.Code {
	if problem, refused := errors.AsType[*api.Problem](err); refused {
		return problem.Code
	}
	return ""
}

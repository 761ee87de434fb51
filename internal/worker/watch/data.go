package watch

import (
	"cmp"

	"regioncheck/api"
	"regioncheck/internal/protocol/dataproof"
)

// commitmentAfter returns a server's commitment after a change. Only an explicit word ends its proofs of data.
func commitmentAfter(wanted string, old *server) (string, error) {
	switch wanted {
	case api.NoData:
		return "", nil
	case "":
		return cmp.Or(old, &server{}).Data, nil
	}
	if _, err := dataproof.Parse(wanted); err != nil {
		return "", api.Refuse(api.CodeBadRequest, "the data %.60q: %v", wanted, err)
	}
	return wanted, nil
}

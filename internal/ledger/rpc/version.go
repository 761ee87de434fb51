package rpc

import (
	"context"
	"errors"

	"regioncheck/internal/base/version"
	"regioncheck/internal/pki/identity"
)

// AskVersion returns the cluster version at which a replica runs. A replica speaks first, so this sends it no frame.
func AskVersion(ctx context.Context, id *identity.Identity, addr string) (version.Cluster, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	raw, err := id.Dial(ctx, addr, identity.Ledger)
	if err != nil {
		return 0, err
	}
	defer func() { _ = HangUp(raw) }()
	var heard version.Known
	_, err = NewConn(raw, patience, &heard).Read()
	if other, is := errors.AsType[OtherVersionError](err); is {
		return other.cluster(), nil
	}
	return heard.Active(), err
}

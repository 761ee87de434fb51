package admin

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/cluster/enrol"
	"regioncheck/internal/coordinator/web"
	"regioncheck/internal/ledger"
	"regioncheck/internal/pki/identity"
)

func (s *service) nodes(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	if r.URL.Query().Get("archived") == "true" { // A node retires its old keys at a check-in, which no caller waits for.
		r.AnswerOnceArchived()
	}
	keys, err := s.Registry.Keys(snapshot)
	if err != nil {
		return nil, err
	}
	var nodes []api.Node
	heard := s.heardByAll(r.Context(), snapshot)
	for _, node := range enrol.Nodes.All(snapshot, "") {
		nodes = append(nodes, api.Node{
			NodeSpec: node.Spec, Authority: node.InUse.Authority, CertificateExpires: node.InUse.Expires, Rotating: node.Rotating(),
			Fingerprint: node.InUse.Fingerprint, PublicKey: node.KeyInForce(snapshot, keys), JoinKey: node.JoinKey,
			Version: releaseOf(heard, node.Spec.Name),
		})
	}
	return nodes, nil
}

func (s *service) invite(r *web.Request) (any, error) {
	var invitation api.Invitation
	if err := r.Decode(&invitation, maxBodyBytes); err != nil {
		return nil, err
	}
	r.MendsLedger() // Any node may be needed for that, and only its join revokes the one before it.
	return r.Change(func(tx *catalog.Tx) (any, error) {
		token, err := enrol.Invite(tx, invitation)
		if err != nil {
			return nil, err
		}
		return token, s.refuseJoiningMetros(tx.Snapshot(), tx.Version(), invitation.Node)
	})
}

func (s *service) invitations(r *web.Request) (any, error) {
	snapshot, err := s.Catalog.Sync(r.Context())
	if err != nil {
		return nil, err
	}
	return s.Registry.Invited(snapshot), nil
}

func (s *service) revokeInvitation(r *web.Request) (any, error) {
	return r.Change(func(tx *catalog.Tx) (any, error) { return done{}, enrol.RevokeToken(tx, r.PathValue("name")) })
}

func (s *service) join(r *web.Request) (any, error) {
	var request enrol.JoinRequest
	if err := r.Decode(&request, maxBodyBytes); err != nil {
		return nil, err
	}
	welcome, err := s.Registry.Join(r.Context(), request, func(tx *catalog.Tx, old *enrol.Node) error {
		return s.checkReplacement(r.Context(), tx, old)
	})
	if err != nil {
		return nil, err
	}
	spec := welcome.Spec
	if spec.Role == string(identity.Ledger) && !spec.Spare {
		// It has no vote until it has started and copied the ledger.
		if err := s.setMember(r.Context(), spec, true); err != nil {
			return nil, err
		}
	}
	s.Log.Info("a node joined", "name", spec.Name, "its_role", spec.Role, "from", r.RemoteAddr)
	return welcome, nil
}

// setMember makes the node a replica of the ledger, or none. It is safe to repeat.
func (s *service) setMember(ctx context.Context, spec api.NodeSpec, member bool) error {
	status, err := s.Replicas.Status(ctx)
	switch {
	case err != nil:
		return err
	case slices.ContainsFunc(status.Members, func(m ledger.Member) bool { return m.Name == spec.Name }) == member:
		return nil
	case member:
		err = s.Replicas.AddMember(ctx, spec.Name, spec.Address)
	default:
		err = s.Replicas.RemoveMember(ctx, spec.Name)
	}
	if errors.Is(err, ledger.ErrInvalid) {
		return api.Refuse(api.CodeConflict, "%v", err)
	}
	return err
}

func (s *service) checkIn(r *web.Request) (any, error) {
	peer, err := r.Peer()
	if err != nil {
		return nil, err
	}
	var in enrol.CheckIn
	if err := r.Decode(&in, maxBodyBytes); err != nil {
		return nil, err
	}
	in.Report = enrol.ReportIn(r.URL.Query())
	news, err := s.Registry.CheckIn(r.Context(), peer, in)
	if active := news.Cluster.Version; err == nil && in.Report.Supports < active {
		return nil, api.Refuse(api.CodeConflict, "%s", tooOldFor(active)) // The node logs this, which is how it says why it is shut out.
	}
	return news, err
}

func (s *service) rotateNode(r *web.Request) (any, error) {
	name := r.PathValue("name")
	return r.Change(func(tx *catalog.Tx) (any, error) {
		if err := s.checkInterruption(r, tx, name); err != nil {
			return nil, err
		}
		return done{}, enrol.Rotate(tx, name)
	})
}

func refuseImpact(impact api.Impact) error {
	return api.Refuse(api.CodeConflict, "without %s, %s", strings.Join(impact.Nodes, ", "), strings.Join(impact.Reasons, "; "))
}

// waitUntil returns retry-later if the time has not come.
func (s *service) waitUntil(then time.Time, why string) error {
	if wait := then.Sub(s.Catalog.Now()); wait > 0 {
		return api.RetryLater(api.CodeUnavailable, wait+time.Millisecond, why)
	}
	return nil
}

//go:build known

package roster

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/base/knowntest"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/pki/identity/identitytest"
)

// A third coordinator may have been added since this one last read the catalog, and only the verifiers would have its marks.
func TestKnownCoordinatorsThatWereAllAbsentVouchForEachOther(t *testing.T) {
	t.Parallel()
	authority := identitytest.New(t)
	peer, peerAddr := serve(t, Config{
		Identity: authority.Issue(identity.Coordinator, "c2"), Marks: &marks{own: "mark of c2"}, Absent: func() bool { return true },
	})
	peer.Expect(nil)
	peer.Learn(t.Context(), nil)
	r, _ := serve(t, Config{Identity: authority.Issue(identity.Coordinator, "c1"), Marks: &marks{}})
	r.Expect([]string{"den-1", "den-2"})
	r.book.RequireWitness()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r.book.Relearn(ctx, []string{peerAddr})
	knowntest.Fails(t, "absent-coordinators-vouch", func(t require.TestingT) { require.Error(t, ctx.Err(), "it serves, and has heard no verifier") })
}

package node_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/internal/base/simtest"
)

func TestUsageCountsEachVerdictOnce(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 2, 4)
		saved := func() []api.DayUsage {
			page, err := c.shared.Load().Audit(t.Context(), api.AuditQuery{})
			require.NoError(t, err)
			counts := map[api.Outcome]uint64{}
			for _, v := range page.Verdicts {
				counts[v.Outcome]++
			}
			return []api.DayUsage{{Day: time.Now().UTC().Format(time.DateOnly), Outcomes: counts}}
		}
		for range 3 {
			c.confirm()
			var asking sync.WaitGroup
			want := saved()
			for _, url := range c.URLs {
				asking.Go(func() {
					assert.Equal(t, want, decoded[[]api.DayUsage](c, "tenants", "usage", "--tenant", tenant, "--url", url))
				})
			}
			asking.Wait()
			c.stop("c1")
			c.run("c1")
			c.awaitHealth()
		}
		assert.Empty(t, decoded[[]api.DayUsage](c, "tenants", "usage", "--tenant", tenant, "--to", saved()[0].Day))
		c.refused(1, "from must be a date", "tenants", "usage", "--tenant", tenant, "--from", "1/2/2027")
	})
}

func TestATenantSeesThatTheOperatorHasReadItsVerdicts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 4)
		readings := func() []api.Change {
			page, err := c.shared.Load().Changes(t.Context(), 0)
			require.NoError(t, err)
			return slices.DeleteFunc(page.Changes, func(c api.Change) bool { return c.Kind != api.ChangeReading })
		}
		c.confirm()
		c.must("audit", "--api-key", c.tenantKey)
		c.must("tenants", "usage", "--tenant", tenant)
		assert.Empty(t, readings())

		c.must("audit", "--tenant", tenant)
		c.must("audit", "--tenant", tenant)
		require.Len(t, readings(), 1)
		assert.True(t, readings()[0].By.Operator)
	})
}

func TestAClosedTenantGetsNoChallengeAndKeepsItsVerdicts(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 4)
		c.confirm()
		c.must("tenants", "close", tenant)
		c.must("tenants", "set", tenant, "--fresh-seconds", "60")
		c.refused(1, "is closed", "check", "wide", "--api-key", c.tenantKey)
		assert.Contains(t, c.must("audit", "--api-key", c.tenantKey), api.Confirmed)
		c.must("tenants", "reopen", tenant)
		c.confirm()
	})
}

func TestAnAdminKeyThatExpiresIsNeverTheLast(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 4)
		first := decoded[[]api.APIKey](c, "api-keys", "list")[0]
		brief := c.must("api-keys", "create", "--scope", "admin", "--expires", time.Now().Add(5*time.Second).Format(time.RFC3339))
		c.refused(1, "last admin key", "api-keys", "revoke", first.ID, "--api-key", brief)
		time.Sleep(6 * time.Second)
		c.refused(1, "expired", "status", "--api-key", brief)
	})
}

func TestAJoinTokenEndsWithTheKeyThatMadeIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 4)
		brief := c.must("api-keys", "create", "--scope", "admin", "--expires", time.Now().Add(5*time.Second).Format(time.RFC3339))
		token := c.must("replica", "add", "late", "--spare", "--address", c.host()+":17400", "--api-key", brief)
		time.Sleep(6 * time.Second)
		c.refused(1, "expired", "join", c.Credentials("late"), "--token-file", c.file(token))
	})
}

func TestUsageAndAClosureOutlastAnErasureAndARestore(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		c := start(t, 1, 1, 4)
		usage := func() []api.DayUsage { return decoded[[]api.DayUsage](c, "tenants", "usage", "--tenant", tenant) }
		_, erased := c.confirm()
		c.must("audit", "erase", "--subject", erased.Subject, "--tenant", tenant, "--yes")
		backup := filepath.Join(c.Dir, "backup")
		c.must("backup", backup, "--credentials", c.Credentials("l1"))
		backedUp := usage()
		require.Len(t, backedUp, 1)
		assert.EqualValues(t, 1, backedUp[0].Outcomes[api.Confirmed])
		c.confirm()
		assert.NotEqual(t, backedUp, usage())
		c.must("tenants", "close", tenant)

		c.stop("l1")
		require.NoError(t, os.RemoveAll(c.data("l1")))
		c.must("restore", backup, "--credentials", c.Credentials("l1"), "--data", c.data("l1"), "--accept-loss")
		c.run("l1")
		c.awaitHealth()
		assert.Equal(t, backedUp, usage())
		c.refused(1, "is closed", "check", "wide", "--api-key", c.tenantKey)
	})
}

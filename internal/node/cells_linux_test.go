package node_test

import (
	"bytes"
	"context"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/evidence"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/base/version"
	"regioncheck/internal/cli/roll"
	"regioncheck/internal/cluster/credentials"
	"regioncheck/internal/ledger"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/identity"
	"regioncheck/internal/protocol/beat"
	"regioncheck/internal/protocol/wire"
)

func TestACellIsFloodedCutOffAndRestoredAndTheOthersMissNothing(t *testing.T) {
	if testing.Short() {
		t.Skip("the flood is of thousands of checks")
	}
	simtest.Run(t, "real costs", floodCutOffAndRestore(realCosts, time.Second))
	simtest.Run(t, "dear packets", floodCutOffAndRestore(dearPackets, 4*time.Second))
}

func floodCutOffAndRestore(costs costModel, floodLasts time.Duration) func(*testing.T) {
	return func(t *testing.T) {
		t.Helper()
		s := startCellsWith(t, costs)
		victim, others := s.us, []*cluster{s.eu, s.br}
		kept, err := victim.checkOnce()
		require.NoError(t, err)
		backup := filepath.Join(victim.Dir, "backup")
		victim.must("backup", backup, "--credentials", victim.Credentials("l1"))

		missNothing(costs.capacity/20, others, func() {
			time.Sleep(time.Second / 2)
			finish := victim.offer(3 * costs.capacity)
			time.Sleep(floodLasts)
			flood := finish()
			assert.Greater(t, len(flood.missed), costs.capacity, "the verifiers were full")
			assert.Greater(t, flood.confirmed, costs.capacity/3, "it has more than an equal part")
		})
		missNothing(10, others, func() {
			heal := victim.cutOff()
			time.Sleep(10 * time.Second)
			_, err := victim.checkOnce()
			require.Error(t, err)
			heal()

			// Its new history is later than the others' marks, and theirs have entries that it lacks.
			victim.stop("l1")
			require.NoError(t, os.RemoveAll(victim.data("l1")))
			victim.must("restore", backup, "--credentials", victim.Credentials("l1"), "--data", victim.data("l1"), "--accept-loss")
			victim.run("l1")
			victim.awaitHealth()
			victim.confirm()
		})
		assert.Equal(t, kept.Finding, victim.saved(kept.Challenge).Finding)

		for _, c := range s.all() {
			// A coordinator that starts takes up all the marks that the verifiers have for it.
			c.stop("c1")
			c.run("c1")
			c.confirm()
			c.must("verify", c.export(), "--key", c.AuditKey)

			gate := evidence.Gate{Keys: c.shared.Load().Keys, Lab: true}
			_, err := gate.Pass(t.Context(), kept.Token, evidence.Want{Tenant: tenant, Subject: kept.Subject, Region: "wide", AnySubjectKey: true})
			assert.Equal(t, c == victim, err == nil, "the gate of %s: %v", c.cellName(), err)
		}
		s.fleet.stopAll()
		for _, c := range s.all() {
			c.stopAll()
			for _, owner := range s.all() {
				assert.Equal(t, c == owner, anyFileHolds(t, c.Dir, owner.subjectPrefix()), "subjects of %s in %s", owner.cellName(), c.cellName())
			}
		}
	}
}

func anyFileHolds(t *testing.T, dir, text string) (found bool) {
	t.Helper()
	files := os.DirFS(dir)
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() || entry.Name() == "ballast" {
			return err
		}
		content, err := fs.ReadFile(files, path)
		found = found || bytes.Contains(content, []byte(text))
		return err
	}))
	return found
}

// verifier returns what the cell says of one, or nothing if it has none of that name.
func (c *cluster) verifier(name string) api.VerifierStatus {
	all := decoded[[]api.VerifierStatus](c, "verifiers", "list")
	if i := slices.IndexFunc(all, func(v api.VerifierStatus) bool { return v.Name == name }); i >= 0 {
		return all[i]
	}
	return api.VerifierStatus{}
}

func TestAChangeSucceedsOnlyOnceEveryCellHasSavedIt(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startCells(t)
		assert.Contains(t, s.exits(0, "status"), "Cell br:")
		assert.Contains(t, s.exits(2, "tenants", "list"), "--cell")
		assert.Contains(t, s.exits(1, "verifiers", "drain", "v1", "typo"), `no cell has a node "typo"`)
		assert.Contains(t, s.exits(1, "verifiers", "revoke", "typo"), `no cell has a node "typo"`)

		s.exits(0, "verifiers", "drain", "v2", "v5", "--cell", "eu", "--force")
		assert.Contains(t, s.exits(3, "verifiers", "drain", "v1"), "eu: Not safe to stop v1")
		assert.False(t, s.us.verifier("v1").Draining || s.us.verifier("v2").Draining)
		s.exits(0, "verifiers", "undrain", "v*")

		heal := s.eu.cutOff()
		s.plan.Nodes[1].Position.Lat += 0.01
		changes := [][]string{{"apply", s.dir, "--plan", s.planFile()}, {"verifiers", "drain", "v1"}}
		for _, change := range append(changes, []string{"status"}) {
			assert.Contains(t, s.exits(4, change...), "no success in eu;")
		}
		assert.True(t, s.us.verifier("v1").Draining)
		heal()
		assert.False(t, s.eu.verifier("v1").Draining)
		for _, change := range changes {
			s.exits(0, change...)
		}
		for _, c := range s.all() {
			assert.True(t, c.verifier("v1").Draining)
			assert.True(t, slices.ContainsFunc(decoded[[]api.Node](c, "nodes", "list"), func(n api.Node) bool { return n.Position == s.plan.Nodes[1].Position }))
		}

		s.eu.stop("c1")
		assert.Contains(t, s.exits(4, "verifiers", "revoke", "v1"), "no success in eu;")
		assert.Zero(t, s.br.verifier("v1"))
		s.eu.run("c1")
		s.eu.awaitHealth()
		s.exits(0, "verifiers", "revoke", "v1")
		assert.Zero(t, s.eu.verifier("v1"))

		own := s.plan.Nodes[0]
		own.Name, s.plan.Nodes = "sao-1", s.plan.Nodes[1:]
		s.plan.Cells[2].Nodes = append(s.plan.Cells[2].Nodes, own)
		s.exits(0, "apply", s.dir, "--plan", s.planFile())
		assert.DirExists(t, s.br.Credentials("sao-1"))
		assert.NoDirExists(t, s.eu.Credentials("sao-1"))
		assert.NotContains(t, s.exits(0, "verifiers", "retire", "sao-1", "--force"), "Cell eu")
		assert.NotContains(t, s.exits(0, "verifiers", "revoke", "sao-1"), "Cell eu")
	})
}

func TestARollOfSharedVerifiersCostsNoCellACheck(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startCells(t)
		s.us.must("verifiers", "revoke", "v1")
		assert.Regexp(t, `(?m)^1 .* v1$`, s.exits(0, "verifiers", "roll", "v1"))
		walk := s.us.walk(func(name string) error {
			assert.True(t, s.eu.verifier(name).Draining && s.br.verifier(name).Draining)
			s.fleet.stop(name)
			s.runVerifier(s.plan.Nodes[0])
			return nil
		})
		walk.Cells = slices.Concat(walk.Cells, s.eu.walk(nil).Cells, s.br.walk(nil).Cells)
		missNothing(1, s.all(), func() { require.NoError(t, walk.Roll(t.Context(), roll.Wave{Verifiers: []string{"v1"}})) })
		assert.Equal(t, []string{"v1"}, walk.Restarted)
		assert.True(t, s.eu.verifier("v1").InService && s.br.verifier("v1").InService)
	})
}

func TestWhatOneCellDoesToAVerifierTouchesNoOther(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startCells(t)
		missNothing(2, []*cluster{s.eu, s.br}, func() {
			s.us.must("nodes", "rotate", "v1")
			s.us.must("verifiers", "revoke", "v2")
			s.us.confirm()

			// Its coordinator is replaced by one of a release that no verifier supports.
			s.us.stop("c1")
			id, state, err := credentials.Load(s.us.Credentials("c1"))
			require.NoError(t, err)
			listener, err := id.Listen(state.Spec.NodeAddress, identity.Verifier)
			require.NoError(t, err)
			time.AfterFunc(10*time.Second, func() { _ = listener.Close() })
			var lastDialled time.Time
			for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
				lastDialled = time.Now()
				_ = beat.Write(conn, beat.Call{Version: version.Newest + 1})
			}
			assert.WithinRange(t, lastDialled, time.Now().Add(-10*time.Second), time.Now().Add(-4*time.Second), "they have left that cell")
		})

		require.NoError(t, os.WriteFile(filepath.Join(s.us.Credentials("v3"), "node.json"), []byte("damaged"), 0o600))
		s.fleet.stop("v3")
		s.runVerifier(s.plan.Nodes[2])
		s.eu.awaitHealth()
		s.br.awaitHealth()
	})
}

func TestAnotherCellsMarksStopNoLedger(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startCells(t)
		for range 20 { // so that its marks are ahead
			s.us.confirm()
		}
		s.eu.confirm()
		time.Sleep(2 * time.Second)
		s.eu.stop("c1")
		s.fleet.stopAll()
		marksOf := func(c *cluster, name string) string { return filepath.Join(c.Credentials(name), ledger.MarksFile) }
		mixUp := func(name string) {
			foreign, err := os.ReadFile(marksOf(s.us, name))
			require.NoError(t, err)
			require.NoError(t, os.Rename(marksOf(s.eu, name), marksOf(s.eu, name)+".own"))
			require.NoError(t, os.WriteFile(marksOf(s.eu, name), foreign, 0o600))
		}
		for _, spec := range s.plan.Nodes {
			mixUp(spec.Name)
			s.runVerifier(spec)
		}

		// A stream begins with the notes that the verifier has.
		id, state, err := credentials.Load(s.eu.Credentials("c1"))
		require.NoError(t, err)
		listener, err := id.Listen(state.Spec.NodeAddress, identity.Verifier)
		require.NoError(t, err)
		conn, err := listener.Accept()
		require.NoError(t, err)
		first, err := beat.Read(conn)
		require.NoError(t, err)
		assert.IsType(t, beat.Beat{}, first)
		require.NoError(t, listener.Close())

		mixUp("c1")
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		require.ErrorIs(t, node.Run(ctx, node.Config{Credentials: s.eu.Credentials("c1")}), ledger.ErrForeignMarks)
		require.NoError(t, os.Rename(marksOf(s.eu, "c1")+".own", marksOf(s.eu, "c1")))
		s.eu.run("c1")
		s.eu.confirm()
	})
}

func TestOneCellCannotOrderAVerifierToPassAnothersCheck(t *testing.T) {
	simtest.Test(t, func(t *testing.T) {
		s := startCells(t)
		s.us.stop("c1")
		id, state, err := credentials.Load(s.us.Credentials("c1"))
		require.NoError(t, err)
		listener, err := id.Listen(state.Spec.NodeAddress, identity.Verifier)
		require.NoError(t, err)
		defer listener.Close()
		conn, err := listener.Accept()
		require.NoError(t, err)
		defer conn.Close()

		challenge, err := s.eu.shared.Load().Challenge(t.Context(), api.Ask{
			Region: "wide", Hint: &api.Point{Lat: 10, Lon: 10}, Subject: "far-away", SubjectKey: nextOf[beat.Beat](t, conn).Key.String(),
		})
		require.NoError(t, err)
		challengeID, err := wire.ParseChallengeID(challenge.ID)
		require.NoError(t, err)
		submission := api.Submission{Token: challenge.Token}
		for _, v := range challenge.Verifiers {
			require.NoError(t, beat.Write(conn, beat.Order{Challenge: challengeID, Peer: v.ID, UDP: v.UDP, Pass: v.Pass, Patience: time.Second}))
			if report := nextOf[beat.Result](t, conn).Report; len(report) > 0 {
				submission.Reports = append(submission.Reports, report)
			}
		}
		assert.Empty(t, submission.Reports)
		verdict, err := s.eu.shared.Load().Submit(t.Context(), submission)
		require.NoError(t, err)
		assert.Equal(t, api.Inconclusive, verdict.Outcome)
	})
}

// nextOf passes over messages of other kinds.
func nextOf[T beat.Message](t *testing.T, conn net.Conn) T {
	t.Helper()
	for {
		message, err := beat.Read(conn)
		require.NoError(t, err)
		if wanted, is := message.(T); is {
			return wanted
		}
	}
}

package node_test

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/base/simtest"
	"regioncheck/internal/cli"
	"regioncheck/internal/cli/install"
	"regioncheck/internal/node"
	"regioncheck/internal/pki/sig"
	"regioncheck/internal/protocol/wire"
	"regioncheck/internal/verifier/stamp"
	"regioncheck/internal/verifier/stamp/stamptest"
	"regioncheck/prover"
)

// cells are three clusters in fake time. Each of the verifiers v1 to v6 is one node that serves them all.
type cells struct {
	t          *testing.T
	dir        string
	plan       install.Plan
	us, eu, br *cluster
	// fleet starts and stops the verifiers.
	fleet *cluster
}

func (s *cells) all() []*cluster { return []*cluster{s.us, s.eu, s.br} }

func (c *cluster) cellName() string { return filepath.Base(c.Dir) }

func startCells(t *testing.T) *cells {
	t.Helper()
	return startCellsWith(t, realCosts)
}

func startCellsWith(t *testing.T, costs costModel) *cells {
	t.Helper()
	if simtest.Current() == nil {
		t.Skip("it runs only in fake time")
	}
	stamptest.FollowFakeTime()
	stamp.Default = smallMachine{stamp.Default, costs}
	blank := func() *cluster { return &cluster{t: t, subnet: newSubnet(), stops: map[string]func(){}} }
	s := &cells{t: t, dir: t.TempDir(), us: blank(), eu: blank(), br: blank(), fleet: blank()}
	s.plan = s.fleet.plan(0, 0, 6)
	for i, name := range []string{"us", "eu", "br"} {
		s.plan.Cells = append(s.plan.Cells, install.CellPlan{Name: name, Nodes: s.all()[i].plan(1, 1, 0).Nodes})
	}
	var made []*install.Installation
	require.NoError(t, json.Unmarshal([]byte(s.exits(0, "init", s.dir, "--plan", s.planFile(), "--lab", "--json")), &made))
	for i, c := range s.all() {
		c.Installation = made[i]
		key, err := os.ReadFile(c.AdminKeyFile)
		require.NoError(t, err)
		c.AdminKey = strings.TrimSpace(string(key))
		t.Cleanup(c.stopAll)
		c.run("l1")
		c.run("c1")
	}
	t.Cleanup(s.fleet.stopAll)
	s.fleet.Installation = s.br.Installation // for the verifiers' addresses
	for _, spec := range s.plan.Nodes {
		s.runVerifier(spec)
	}
	for _, c := range s.all() {
		c.open()
	}
	return s
}

func (s *cells) planFile() string {
	text, err := json.Marshal(s.plan)
	require.NoError(s.t, err)
	return s.fleet.file(string(text))
}

func (s *cells) runVerifier(spec api.NodeSpec) {
	s.fleet.runWith(spec.Name, node.Config{
		Listen: spec.Address, Credentials: s.us.Credentials(spec.Name), OtherCells: []string{s.eu.Credentials(spec.Name), s.br.Credentials(spec.Name)},
	})
}

// exits runs regioncheck with the file of cells, requires that code, and returns all that it printed.
func (s *cells) exits(code int, args ...string) string {
	s.t.Helper()
	var out bytes.Buffer
	got := cli.Run(s.t.Context(), slices.Concat(args, []string{"--cells", filepath.Join(s.dir, "cells.json")}), nil, &out, &out)
	require.Equal(s.t, code, got, "%v: %s", args, &out)
	return out.String()
}

// cutOff leaves a cell's replicas and coordinators only each other.
func (c *cluster) cutOff() (heal func()) {
	inside := netip.MustParsePrefix(c.subnet + ".0/24").Contains
	simtest.Current().Shape(func(from, to netip.Addr) simtest.Link {
		if inside(from) != inside(to) {
			return simtest.Link{Loss: 1}
		}
		return simtest.Link{}
	})
	return func() {
		simtest.Current().Shape(nil)
		c.awaitHealth()
	}
}

// A costModel says how many checks a second a verifier has time for, and what it pays to send a report or any other packet.
type costModel struct {
	capacity       int
	report, packet time.Duration
}

var (
	// As on a real one, a packet costs a fifteenth of a check, and a report with its signatures most of the rest.
	realCosts = costModel{capacity: 2000, report: 12 * (time.Second / 2000 / 15), packet: time.Second / 2000 / 15}
	// Here the refusals of a flood take three quarters of its time.
	dearPackets = costModel{capacity: 500, report: 500 * time.Microsecond, packet: 500 * time.Microsecond}
)

// smallMachine takes time to send. Work is free in fake time, so no verifier would otherwise be full.
type smallMachine struct {
	stamp.Machine
	costs costModel
}

func (m smallMachine) Listen(address string, devices, dealBy int, host stamp.Host) (*stamp.Port, error) {
	port, err := m.Machine.Listen(address, devices, dealBy, host)
	if err == nil {
		port.Devices[0] = slowDevice{port.Devices[0], m.costs}
	}
	return port, err
}

type slowDevice struct {
	stamp.Device
	costs costModel
}

func (d slowDevice) Send(out []stamp.Datagram) {
	for i := range out {
		if kind, _, _ := wire.Peek(out[i].Data); kind == wire.KindReport {
			time.Sleep(d.costs.report)
		} else {
			time.Sleep(d.costs.packet)
		}
		d.Device.Send(out[i : i+1])
	}
}

func (c *cluster) subjectPrefix() string { return "subject-of-" + c.cellName() + "-" }

// checkOnce makes a check that must be confirmed within a second, and repeats no request.
func (c *cluster) checkOnce() (*api.Verdict, error) {
	ctx, cancel := context.WithTimeout(client.Once(c.t.Context()), time.Second)
	defer cancel()
	_, key, _ := ed25519.GenerateKey(nil)
	challenge, err := c.shared.Load().Challenge(ctx, api.Ask{
		Region: "wide", Hint: &api.Point{Lat: 10, Lon: 10}, Subject: c.subjectPrefix() + rand.Text(), SubjectKey: sig.PublicKey(key[ed25519.SeedSize:]).String(),
	})
	if err != nil {
		return nil, err
	}
	reports, err := prover.Measure(ctx, challenge, key)
	if err != nil {
		return nil, err
	}
	verdict, err := c.shared.Load().Submit(ctx, api.Submission{Token: challenge.Token, Reports: reports, WithEvidence: true})
	if err == nil && verdict.Outcome != api.Confirmed {
		err = fmt.Errorf("the verdict is %s: %s", verdict.Reason, discards(verdict))
	}
	return verdict, err
}

// A tally is what became of some checks.
type tally struct {
	confirmed int
	missed    []error
}

// offer begins checks at a steady rate, until the function that it returns is called.
func (c *cluster) offer(perSecond int) (finish func() tally) {
	var (
		mu      sync.Mutex
		sum     tally
		running sync.WaitGroup
	)
	check := func() {
		_, err := c.checkOnce()
		mu.Lock()
		defer mu.Unlock()
		if err != nil {
			sum.missed = append(sum.missed, fmt.Errorf("%s: %w", time.Now().Format(time.StampMilli), err))
		} else {
			sum.confirmed++
		}
	}
	going, stop := context.WithCancel(c.t.Context())
	c.t.Cleanup(running.Wait)
	running.Go(func() {
		for ; going.Err() == nil; time.Sleep(time.Second / time.Duration(perSecond)) {
			running.Go(check)
		}
	})
	return func() tally {
		stop()
		running.Wait()
		c.t.Logf("cell %s: %d confirmed, %d missed", c.cellName(), sum.confirmed, len(sum.missed))
		return sum
	}
}

// missNothing requires that each of the cells confirms every check in time, while something happens.
func missNothing(perSecond int, bystanders []*cluster, happen func()) {
	var finishes []func() tally
	for _, c := range bystanders {
		finishes = append(finishes, c.offer(perSecond))
	}
	happen()
	for i, c := range bystanders {
		sum := finishes[i]()
		assert.NotZero(c.t, sum.confirmed)
		assert.Empty(c.t, sum.missed, c.cellName())
	}
}

package main

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

var tenants = []string{"northline", "cobalt"}

// A site is an installed cluster, worked with the commands of docs/operations.md.
type site struct {
	dir      string
	operator string  // the replica whose credentials the operator uses
	bucket   *bucket // if it has an archive
	writer   string  // the id of its key for that
	latest   string  // verifies every file, since the previous release cannot read what this one wrote

	mu      sync.Mutex
	program string
	about   description
}

func (s *site) installed() string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.program
}

// upgrade installs another program, which restarts nothing.
func (s *site) upgrade(program string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.program = program
}

// archived adds to a command's arguments the archive, if there is one.
func (s *site) archived(args ...string) []string {
	if s.bucket == nil {
		return args
	}
	return append(args, "--archive", s.bucket.url)
}

// environment gives that of a machine's programs.
func (s *site) environment(machine string, more ...string) ([]string, error) {
	clock, err := s.clockSetting(machine)
	archive := []string{"AWS_ACCESS_KEY_ID=" + s.writer, "AWS_SECRET_ACCESS_KEY=unchecked", "AWS_SESSION_TOKEN=", "REGIONCHECK_ARCHIVE_KEY_COMMAND="}
	return slices.Concat(os.Environ(), []string{clock}, archive, more), err
}

// A description is what `regioncheck init --json` prints.
type description struct {
	URLs     []string `json:"urls"`
	AuditKey string   `json:"audit_key"`
}

// A node's port is one of these plus its number, so any may share a host.
const replicaPort, apiPort, heartbeatPort, verifierPort = 7500, 7520, 7540, 7560

const bucketPort = 7590

func number(name string) int {
	n, _ := strconv.Atoi(name[1:])
	return n
}

func roleOf(name string) string {
	return map[byte]string{'l': "ledger", 't': "ledger", 'c': "coordinator", 'v': "verifier"}[name[0]]
}

func (s *site) credentials(name string) string { return s.path("cluster/nodes/" + name) }

func (s *site) described() description {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.about
}

func (s *site) describe(printed []byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.about.URLs = nil
	return json.Unmarshal(printed, &s.about)
}

func (s *site) path(name string) string { return filepath.Join(s.dir, name) }

// planOf names the nodes l1…, c1… and v1 to v11, on the hosts given.
func planOf(ledgers, coordinators, verifiers []string) []byte {
	var nodes []map[string]any
	add := func(role string, i int, address string) map[string]any {
		nodes = append(nodes, map[string]any{"name": fmt.Sprint(role[:1], i+1), "role": role, "address": address})
		return nodes[len(nodes)-1]
	}
	at := func(host string, port int) string { return net.JoinHostPort(host, strconv.Itoa(port)) }
	for i, host := range ledgers {
		add("ledger", i, at(host, replicaPort+1+i))
	}
	for i, host := range coordinators {
		add("coordinator", i, at(host, apiPort+1+i))["node_address"] = at(host, heartbeatPort+1+i)
	}
	for i := range len(verifierPlaces) {
		node := add("verifier", i, at(verifiers[i%len(verifiers)], verifierPort+1+i))
		place := verifierPlaces[fmt.Sprint("v", i+1)]
		node["metro"], node["position"], node["error_km"] = place.metro, place.point, errorKm
	}
	plan, _ := json.Marshal(map[string]any{"speed": speed, "nodes": nodes})
	return plan
}

func (s *site) install(ctx context.Context, ledgers, coordinators, verifiers []string) error {
	if err := os.MkdirAll(s.dir, 0o700); err != nil {
		return err
	}
	printed, err := s.command(ctx, planOf(ledgers, coordinators, verifiers), "init", s.path("cluster"), "--plan", "-", "--lab", "--json")
	if err != nil {
		return err
	}
	if err := os.WriteFile(s.path("site.json"), printed, 0o600); err != nil {
		return err
	}
	return s.open()
}

func (s *site) open() error {
	printed, err := os.ReadFile(s.path("site.json"))
	if err != nil {
		return err
	}
	return s.describe(printed)
}

// command runs regioncheck with the admin key, and gives what it printed.
func (s *site) command(ctx context.Context, input []byte, args ...string) ([]byte, error) {
	program := s.installed()
	if args[0] == "verify" {
		program = cmp.Or(s.latest, program)
	}
	return s.commandWith(ctx, program, input, args...)
}

// commandWith is command with any release's program.
func (s *site) commandWith(ctx context.Context, program string, input []byte, args ...string) ([]byte, error) {
	environment, err := s.environment(commandLine, "REGIONCHECK_URL="+strings.Join(s.described().URLs, ","), "REGIONCHECK_API_KEY=", "REGIONCHECK_TENANT=",
		"REGIONCHECK_CA="+s.path("cluster/ca.pem"), "REGIONCHECK_API_KEY_FILE="+s.path("cluster/admin.key"))
	if err != nil {
		return nil, err
	}
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Env = environment
	var complaint bytes.Buffer
	cmd.Stdin, cmd.Stderr = bytes.NewReader(input), &complaint
	printed, err := cmd.Output()
	if err != nil {
		return printed, fmt.Errorf("regioncheck %s: %w: %s%s", strings.Join(args[:min(2, len(args))], " "), err, printed, &complaint)
	}
	return printed, nil
}

// until tries for a minute, which is many times what any recovery in the docs takes.
func until(ctx context.Context, try func() error) error {
	deadline := time.Now().Add(time.Minute)
	for {
		err := try()
		if err == nil || time.Now().After(deadline) || !sleep(ctx, 200*time.Millisecond) {
			return err
		}
	}
}

func (s *site) awaitHealth(ctx context.Context) error {
	return until(ctx, func() error {
		_, err := s.command(ctx, nil, "status")
		return err
	})
}

// colorado gives that state as GeoJSON, or its part west of a meridian.
func colorado(eastEdge float64) []byte {
	return fmt.Appendf(nil, `{"type":"Polygon","coordinates":[[[%[3]v,%[1]v],[%[4]v,%[1]v],[%[4]v,%[2]v],[%[3]v,%[2]v],[%[3]v,%[1]v]]]}`,
		south, north, west, eastEdge)
}

// upload draws a region as such a shape.
func (s *site) upload(ctx context.Context, name string, eastEdge float64) error {
	_, err := s.command(ctx, colorado(eastEdge), "region", "upload", name, "-", "--centre", fmt.Sprint(centre.Lat, ",", min(centre.Lon, eastEdge-1)))
	return err
}

// addTenants uploads the region, and gives each tenant's API key.
func (s *site) addTenants(ctx context.Context) (map[string]string, error) {
	if err := s.upload(ctx, region, east); err != nil {
		return nil, err
	}
	keys := map[string]string{}
	for _, tenant := range tenants {
		if _, err := s.command(ctx, nil, "tenants", "add", tenant); err != nil {
			return nil, err
		}
		key, err := s.command(ctx, nil, "api-keys", "create", "--tenant", tenant, "--scope", "check,audit,erase,fleet")
		if err != nil {
			return nil, err
		}
		keys[tenant] = strings.TrimSpace(string(key))
	}
	return keys, nil
}

type ledgerStatus struct {
	Leader  string
	Members []struct {
		Name                    string
		Up, Recovering, Learner bool
		Applied, Term, Purging  uint64
	}
}

func (s ledgerStatus) applied(name string) uint64 {
	for _, m := range s.Members {
		if m.Name == name {
			return m.Applied
		}
	}
	return 0
}

func (s *site) ledgerStatus(ctx context.Context) (status ledgerStatus, err error) {
	printed, err := s.command(ctx, nil, "replica", "status", "--credentials", s.credentials(s.operator), "--json")
	return status, errors.Join(err, json.Unmarshal(printed, &status)) // it prints the status also when that is bad
}

// awaitPurge waits until no replica that answers has an erasure to finish.
func (s *site) awaitPurge(ctx context.Context) error {
	return until(ctx, func() error {
		status, err := s.ledgerStatus(ctx)
		for _, m := range status.Members {
			if m.Purging > 0 {
				return fmt.Errorf("%s is still purging", m.Name)
			}
		}
		return err
	})
}

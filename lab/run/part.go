package run

import (
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"slices"
	"strconv"

	"github.com/go-json-experiment/json"

	"regioncheck/internal/pki/identity"
	"regioncheck/lab/cluster"
	"regioncheck/lab/run/bulletin"
	"regioncheck/lab/run/report"
)

// partVersion covers a part's file and the facts that parts post.
const partVersion = 5

// Part is all that one host needs for its share of a run. It holds secrets.
type Part struct {
	Version int    `json:"version"`
	Host    string `json:"host"`
	Plan    *Plan  `json:"plan"`
	// Install has the credentials of this host's nodes, and the admin key only if the host leads.
	Install cluster.Installation `json:"install"`
	// BoardPort is where the first host keeps the board, and BoardKey the credentials folder that opens it.
	BoardPort int           `json:"board_port"`
	BoardKey  cluster.Files `json:"board_key"`
}

// Split places the plan on a list of hosts, has a regioncheck program install its cluster, and writes each host's part to dir as HOST.json.
func Split(ctx context.Context, program string, plan *Plan, hosts string, firstPort int, dir string) error {
	if plan.RealZones && plan.Scenario.LedgerMbit == 0 {
		plan.Layout.DirectLedger()
	}
	if err := plan.Place(hosts, firstPort); err != nil {
		return err
	}
	install, err := cluster.Install(ctx, program, plan.Layout, plan.Slow)
	if err != nil {
		return err
	}
	boardKey, err := NewBoardKey()
	if err != nil {
		return err
	}
	parts := cluster.Files{}
	for i, h := range plan.Hosts {
		part := Part{Version: partVersion, Host: h.Name, Plan: plan, Install: *install, BoardPort: firstPort, BoardKey: boardKey}
		part.Install.Credentials = maps.Clone(install.Credentials)
		maps.DeleteFunc(part.Install.Credentials, func(name string, _ cluster.Files) bool {
			n, _ := plan.Layout.Find(name)
			return n.Host != h.Name
		})
		if i > 0 {
			part.Install.AdminKey = ""
		}
		if parts[h.Name+".json"], err = json.Marshal(&part); err != nil {
			return err
		}
	}
	return parts.Write(dir)
}

// NewBoardKey makes the credentials that a run's hosts share.
func NewBoardKey() (cluster.Files, error) {
	authority, err := identity.NewAuthority()
	if err != nil {
		return nil, err
	}
	id, err := authority.NewIdentity(bulletin.Role, "lab", nil)
	if err != nil {
		return nil, err
	}
	dir, err := os.MkdirTemp("", "regionlab-board-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := id.Save(dir); err != nil {
		return nil, err
	}
	return cluster.ReadFiles(dir)
}

// BoardIdentity opens what NewBoardKey made.
func BoardIdentity(key cluster.Files) (*identity.Identity, error) {
	dir, err := os.MkdirTemp("", "regionlab-board-")
	if err != nil {
		return nil, err
	}
	defer func() { _ = os.RemoveAll(dir) }()
	if err := key.Write(dir); err != nil {
		return nil, err
	}
	return identity.Load(dir)
}

// ReadPart reads a file that Split wrote.
func ReadPart(path string) (*Part, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	part := new(Part)
	if err := json.Unmarshal(data, part); err != nil || part.Version != partVersion || part.Plan == nil || part.index() < 0 {
		return nil, fmt.Errorf("%s is not a part that this version of `regionlab split` wrote", path)
	}
	return part, nil
}

func (p *Part) index() int {
	return slices.IndexFunc(p.Plan.Hosts, func(h Host) bool { return h.Name == p.Host })
}

// Leads says whether this is the part of the first host, which gets the results.
func (p *Part) Leads() bool { return p.index() == 0 }

// Lead plays the first host's part, and writes the results of the whole run.
func (p *Part) Lead(ctx context.Context, options Options) (*report.Report, error) {
	id, err := BoardIdentity(p.BoardKey)
	if err != nil {
		return nil, err
	}
	board := bulletin.New()
	stop, err := board.Serve(id, cluster.ListenAddress(p.Host, p.BoardPort))
	if err != nil {
		return nil, err
	}
	defer stop()
	return (&leader{host: p.newHost(id, board, options)}).lead(ctx)
}

// Follow plays another host's part, and hands what it saw to the first.
func (p *Part) Follow(ctx context.Context, options Options) error {
	id, err := BoardIdentity(p.BoardKey)
	if err != nil {
		return err
	}
	board := bulletin.Dial(id, net.JoinHostPort(p.Plan.Hosts[0].Name, strconv.Itoa(p.BoardPort)))
	return p.newHost(id, board, options).follow(ctx)
}

func (p *Part) newHost(id *identity.Identity, board bulletin.Board, options Options) *host {
	h := newHost(p.Plan, p.index(), &p.Install, board, options)
	h.identity = id
	return h
}

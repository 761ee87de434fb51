package install

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"regioncheck/api"
	"regioncheck/internal/cluster/catalog"
	"regioncheck/internal/pki/identity"
)

// A CellPlan is one cluster of a plan that has several.
type CellPlan struct {
	Name string `json:"name"`
	// Speed, if set, replaces the plan's.
	Speed float64 `json:"speed,omitzero"`
	// Nodes are its replicas and coordinators, and any verifiers that not every cell uses.
	Nodes []api.NodeSpec `json:"nodes"`
}

// CellNames returns the names of the plan's cells, if it has any.
func (p *Plan) CellNames() (names []string) {
	for _, cell := range p.Cells {
		names = append(names, cell.Name)
	}
	return names
}

// Cell returns the plan of one cell, with the verifiers that all share.
func (p *Plan) Cell(name string) (Plan, error) {
	i := slices.Index(p.CellNames(), name)
	if i < 0 {
		return Plan{}, fmt.Errorf("the plan has no cell %.80q", name)
	}
	cell := p.Cells[i]
	return Plan{Speed: cmp.Or(cell.Speed, p.Speed), Lab: p.Lab, Nodes: slices.Concat(cell.Nodes, p.Nodes)}, nil
}

// CheckCells refuses a plan whose cells share anything but verifiers, or would differ about one of those.
func (p *Plan) CheckCells() error {
	if len(p.Cells) == 0 {
		return nil
	}
	if err := CheckCellNames(p.CellNames()); err != nil {
		return err
	}
	for _, spec := range p.Nodes {
		if spec.Role != string(identity.Verifier) {
			return fmt.Errorf("cells share only verifiers, so list %s among one cell's nodes", spec.Name)
		}
	}
	for i, cell := range p.Cells {
		nodes := slices.Concat(cell.Nodes, p.Nodes)
		if err := cmp.Or(checkNodes(nodes), checkIPVersions(nodes)); err != nil {
			return fmt.Errorf("cell %s: %w", cell.Name, err)
		}
		for _, earlier := range p.Cells[:i] {
			if err := checkCellsAgree(earlier, cell); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkCellsAgree sees to it that a verifier's name means one machine, since a revocation goes by the name.
func checkCellsAgree(a, b CellPlan) error {
	for _, x := range a.Nodes {
		for _, y := range b.Nodes {
			verifiers := x.Role == string(identity.Verifier) && y.Role == x.Role
			switch {
			case verifiers && x.Name == y.Name:
				if fields := differences(x, y); len(fields) > 0 {
					return fmt.Errorf("the cells %s and %s differ about the %s of the verifier %s", a.Name, b.Name, fields[0].Name, x.Name)
				}
			case x.Role == y.Role && x.Address == y.Address:
				return fmt.Errorf("%s of the cell %s and %s of the cell %s are both at %s", x.Name, a.Name, y.Name, b.Name, x.Address)
			}
		}
	}
	return nil
}

// CheckCellNames refuses names that could not each be a folder's, on a file system that ignores case.
func CheckCellNames(names []string) error {
	for i, name := range names {
		if err := catalog.CheckName("the cell's name", name); err != nil {
			return err
		}
		if slices.ContainsFunc(names[:i], func(earlier string) bool { return strings.EqualFold(earlier, name) }) {
			return fmt.Errorf("two cells are called %s", name)
		}
	}
	return nil
}

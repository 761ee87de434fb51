package cobalt

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"regioncheck/api"
	"regioncheck/evidence"
)

// state writes a statement of all servers, checks it offline and holds it against the truth.
func (s *show) state(ctx context.Context) error {
	var file bytes.Buffer
	began := time.Now()
	statement, err := evidence.WriteStatement(ctx, s.tenant, &file, api.StatementQuery{From: s.firstDay})
	if err != nil {
		return err
	}
	took, checking := since(began), time.Now()
	options := evidence.VerifyOptions{AuditKey: s.AuditKey, Lab: s.slow > 1}
	checked, err := evidence.VerifyStatement(ctx, file.Bytes(), options)
	if err != nil {
		return err
	}
	s.expect(len(statement.Servers) == len(s.servers), "a statement of %d servers, %d incidents and %d outages took %v and has %d kB; checking it offline took %v, with the verdicts %v",
		len(statement.Servers), len(statement.Incidents), len(statement.Outages), took, file.Len()/1000, since(checking), checked.Cited)
	rows, wrong := map[string]api.ServerStatement{}, 0
	for _, row := range statement.Servers {
		rows[row.Name] = row
	}
	for _, each := range s.servers {
		row := rows[each.name]
		honest := !each.misplaced() && each.cheat == ""
		wrong += count((row.Proof == api.ProofData) != each.data || honest && row.StateMs[api.StateOutside] > 0 || each.misplaced() && row.Confirmed > 0)
	}
	_, err = evidence.VerifyStatement(ctx, bytes.Replace(file.Bytes(), []byte("proven outside its"), []byte("proven inside its"), 1), options)
	s.expect(wrong == 0 && err != nil, "  %d rows contradict the truth; with one word changed: %v", wrong, err)
	if !s.stay {
		return nil
	}
	path := filepath.Join(s.dir, "statement.txt")
	lab := map[bool]string{true: " --lab"}[options.Lab]
	fmt.Fprintf(s.out, "\nTry:\n  less %s\n  regioncheck fleet status\n  regioncheck fleet statement --from %s --label customer-1 > customer-1.txt\n  regioncheck verify customer-1.txt --key %s%s\n\n",
		path, s.firstDay.Format(time.DateOnly), s.AuditKey, lab)
	return os.WriteFile(path, file.Bytes(), 0o600)
}

package evidence

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io"
	"slices"

	"regioncheck/api"
	"regioncheck/client"
	"regioncheck/internal/protocol/tree"
)

// ErrFork means that two checkpoints of one log cannot both be true.
var ErrFork = errors.New("they are not of one history: the log was rewritten, or a restore lost verdicts")

// history is the Merkle tree of the log that an export is of, as far as its verdicts have been followed.
type history struct {
	// frontier is nil if the export does not give the tree: an extract, or a part of the log in version 1.
	frontier *tree.Frontier
	// heads has the size of each kept checkpoint and, once the tree has had that size, its head.
	heads map[uint64]*tree.Head
}

func (h *history) begin(first *start) error {
	switch {
	case first.Tree != nil && (!first.Tree.Valid() || first.Tree.Size == 0 || first.After == 0):
		return errors.New("the tree before the first verdict is malformed")
	case first.Tree != nil && first.chainOnly():
		return errors.New("an export of one verdict or of version 1 has no checkpoint to vouch for the tree before its first verdict")
	case first.Tree != nil && !first.Expired && !first.Tree.Head().Includes(place{first.After, first.Chain}.leaf(), first.Tree.Size-1, first.Proof):
		return errors.New("the tree and the chain before the first verdict are not of one history")
	case first.Tree != nil:
		h.frontier = new(first.Tree.Clone())
	case first.After == 0 && first.Challenge == "":
		h.frontier = new(tree.Frontier)
	default:
		return nil
	}
	h.note()
	return nil
}

// findTree gives a start the tree before it.
func (s *start) findTree(ctx context.Context, service *client.Client) (*tree.Frontier, error) {
	frontier, err := service.Frontier(ctx, s.After)
	if err != nil || s.Expired {
		return (*tree.Frontier)(frontier), err
	}
	proofs, err := service.Inclusions(ctx, frontier.Size, []uint64{s.After})
	if err == nil {
		s.Proof = proofs[0].Hashes
	}
	return (*tree.Frontier)(frontier), err
}

func (h *history) add(next place) {
	if h.frontier != nil {
		h.frontier.Add(next.leaf().Hash(), nil)
		h.note()
	}
}

func (h *history) note() {
	if _, kept := h.heads[h.frontier.Size]; kept {
		h.heads[h.frontier.Size] = new(h.frontier.Head())
	}
}

func (v *verification) openCheckpoint(signed string) (tree.Checkpoint, error) {
	var keys []ed25519.PublicKey
	for _, jwk := range v.end.Keys {
		if key, ok := jwk.PublicKey(); ok {
			keys = append(keys, key)
		}
	}
	c, err := tree.Open(signed, keys)
	if err == nil && c.Tenant() != v.start.Tenant {
		err = fmt.Errorf("it is of the tenant %.80q", c.Tenant())
	}
	return c, err
}

// checkCheckpoint holds the export to its own checkpoint, and returns the tree that it is of, if that is known.
func (v *verification) checkCheckpoint() (*tree.Head, error) {
	signed, frontier := v.end.Checkpoint, v.history.frontier
	if v.extract != nil {
		signed = v.start.Checkpoint
	} else if v.start.chainOnly() && signed == "" {
		if frontier == nil {
			return nil, nil //nolint:nilnil // Only a kept checkpoint needs it.
		}
		return new(frontier.Head()), nil
	}
	c, err := v.openCheckpoint(signed)
	if err != nil {
		return nil, fmt.Errorf("the checkpoint: %w", err)
	} else if v.extract == nil && (frontier == nil || frontier.Head() != c.Head) {
		return nil, errors.New("the verdicts are not those that the checkpoint was signed for")
	}
	v.summary.Size, v.summary.Root = c.Size, c.Root.String()
	return &c.Head, nil
}

func (v *verification) checkKeptCheckpoint(signed string, own *tree.Head) error {
	kept, err := v.openCheckpoint(signed)
	switch {
	case err != nil:
		return fmt.Errorf("a kept checkpoint is forged, of another log, or signed by a key that is later than the export: %w", err)
	case own == nil:
		return errors.New("this export has no tree to compare a kept checkpoint with: make it again, in a new file")
	case v.extract == nil && kept.Size > own.Size: // An extract is held to its period.
		return fmt.Errorf("the export ends after %d verdicts, and the kept checkpoint has %d: its end was cut off, or it is the earlier of the two", own.Size, kept.Size)
	}
	older, newer := kept.Head, *own
	if passed := v.history.heads[kept.Size]; passed != nil {
		newer = *passed
	} else if older.Size > newer.Size {
		older, newer = newer, older
	}
	if older.Size == newer.Size || older.Size == 0 {
		if !newer.Extends(older, nil) {
			return fmt.Errorf("the export and the kept checkpoint differ on the first %d verdicts, so %w", older.Size, ErrFork)
		}
		return nil
	}
	i := slices.IndexFunc(v.Proofs, func(p api.Consistency) bool { return p.Old == older.Size && p.Size == newer.Size })
	if i < 0 {
		return fmt.Errorf("the export's log has %d verdicts and the kept checkpoint's has %d, and nothing here links them: "+
			"give the proof from 'regioncheck audit prove'", own.Size, kept.Size)
	} else if !newer.Extends(older, v.Proofs[i].Hashes) {
		return fmt.Errorf("the proof does not link the export to the kept checkpoint of %d verdicts, so it is wrong or %w", kept.Size, ErrFork)
	}
	return nil
}

// Link returns the service's proof that two signed checkpoints are of one history, or ErrFork. It checks no signature.
func Link(ctx context.Context, service *client.Client, one, other string) (*api.Consistency, error) {
	older, err := tree.Parse(one)
	newer, otherErr := tree.Parse(other)
	if err := cmp.Or(err, otherErr); err != nil {
		return nil, err
	} else if older.Size > newer.Size {
		older, newer = newer, older
	}
	current, err := patiently(ctx, service.Checkpoint)
	if err != nil {
		return nil, err
	}
	if log, _ := tree.Parse(current.Note); older.Origin != log.Origin || newer.Origin != log.Origin {
		return nil, fmt.Errorf("they are of %.100q and %.100q, and this API key reads %s", older.Origin, newer.Origin, log.Origin)
	} else if newer.Size > current.Size {
		return nil, fmt.Errorf("the log had %d verdicts and now has %d, so %w", newer.Size, current.Size, ErrFork)
	}
	proof, err := patiently(ctx, func(ctx context.Context) (*api.Consistency, error) {
		return service.Consistency(ctx, older.Size, newer.Size)
	})
	if err == nil && !newer.Extends(older.Head, proof.Hashes) {
		return nil, fmt.Errorf("the service's log does not hold both, so %w", ErrFork)
	}
	return proof, err
}

// maxEndBytes is more than an export's last line takes.
const maxEndBytes = 1 << 20

// KeptOf returns what an export gives to VerifyOptions.Kept: its checkpoint or, if it has none, its head's
// token. It reads only the first and last lines, and checks nothing.
func KeptOf(export io.ReadSeeker) (string, error) {
	opening, err := bufio.NewReader(io.LimitReader(export, maxLineBytes)).ReadBytes('\n')
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	if l, err := parseLine(trimLine(opening)); err != nil {
		return "", err
	} else if l.Start != nil && l.Start.Checkpoint != "" {
		return l.Start.Checkpoint, nil
	}
	size, err := export.Seek(0, io.SeekEnd)
	if err == nil {
		_, err = export.Seek(max(size-maxEndBytes, 0), io.SeekStart)
	}
	tail, readErr := io.ReadAll(export)
	if err := cmp.Or(err, readErr); err != nil {
		return "", err
	}
	tail = bytes.TrimSpace(tail)
	if l, err := parseLine(tail[bytes.LastIndexByte(tail, '\n')+1:]); err == nil && l.End != nil {
		return cmp.Or(l.End.Checkpoint, l.End.Head), nil
	}
	return "", errNoEnd
}

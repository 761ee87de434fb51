package sheet

import (
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
)

// titleCells is how many of the needed columns a title may fill.
const titleCells = 2

// checkTitle refuses a row in the text above the header that belongs under it, as when a sheet is sorted together with its header.
func (t *table) checkTitle(above string, needed []string) error {
	header, _ := t.rows.FieldPos(0)
	for line, cells := range looseRows(above, t.rows.Comma) {
		row := Row{cells: cells, columns: t.columns}
		if _, _, err := row.Degrees(); err == nil {
			return fmt.Errorf("line %d has a position, but is above the header: move the header, at line %d, to the top", line, header)
		}
		if filled := slices.DeleteFunc(slices.Clone(needed), func(column string) bool { return row.Cell(column) == "" }); len(filled) > titleCells {
			return fmt.Errorf("line %d is above the header, but fills the columns %s: delete it, or move the header, at line %d, to the top",
				line, strings.Join(filled, ", "), header)
		}
	}
	return nil
}

// looseRows yields each row with its line. Where the quotes are broken, it yields each line split at every separator.
func looseRows(text string, separator rune) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		for t := newTable(text, separator); ; {
			start := t.rows.InputOffset()
			cells, err := t.next()
			if errors.Is(err, io.EOF) {
				return
			} else if err == nil {
				if line, _ := t.rows.FieldPos(0); !yield(line, cells) {
					return
				}
				continue
			}
			line := strings.Count(text[:start], "\n")
			for each := range strings.Lines(strings.ReplaceAll(text[start:t.rows.InputOffset()], `"`, "")) {
				if line++; !yield(line, trimmed(strings.Split(each, string(separator)))) {
					return
				}
			}
		}
	}
}

// Package sheet reads a table as a spreadsheet saves it: with any usual separator, line ending or byte order mark,
// with a title above the header, and with the columns in any order.
package sheet

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"
)

// headerWithin is how many rows may come before the header, such as a title.
const headerWithin = 20

// Layout describes a kind of table. Each column is its name and then its other headings, with spaces between.
// Headings are compared in lower case, by their letters and digits alone.
type Layout struct {
	// Needed columns must be there, and have no empty cell.
	Needed, Optional []string
}

// The columns of a position.
const (
	Lat = "lat latitude"
	Lon = "lon lng long longitude"
)

// ErrStop ends a Read early, and is not returned by it.
var ErrStop = errors.New("stop reading")

// Row is a row under the header. It is valid only during the call that gets it.
type Row struct {
	// Line is where it starts in the file, from 1.
	Line int

	cells   []string
	columns map[string]int
}

// Read calls each with every row, and returns the headings of the columns that the layout does not know.
func (l Layout) Read(file []byte, each func(Row) error) (ignored []string, err error) {
	text, err := decodeText(file)
	if err != nil {
		return nil, err
	}
	t, err := l.findHeader(text)
	if err != nil {
		return nil, err
	}
	for i, heading := range t.header {
		if column := l.meaningOf(heading); column == "" && heading != "" {
			ignored = append(ignored, heading)
		} else if column != "" && t.columns[column] != i {
			return nil, fmt.Errorf("the columns %.40q and %.40q both give the %s: rename one", heading, t.header[t.columns[column]], column)
		}
	}
	needed := names(l.Needed)
	for {
		cells, err := t.next()
		if errors.Is(err, io.EOF) {
			return ignored, nil
		}
		if err != nil {
			return nil, err
		}
		if slices.Equal(cells, t.header) { // Two exports were pasted together.
			continue
		}
		row := Row{cells: cells, columns: t.columns}
		row.Line, _ = t.rows.FieldPos(0)
		ignored = t.withHeadless(ignored, cells)
		if err = t.check(row, needed); err == nil {
			err = each(row)
		}
		if errors.Is(err, ErrStop) {
			return ignored, nil
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", row.Line, err)
		}
	}
}

// Cell returns the text in a column, which is empty if the table has no such column.
func (r Row) Cell(column string) string {
	if i, ok := r.columns[column]; ok && i < len(r.cells) {
		return r.cells[i]
	}
	return ""
}

// Has reports whether the table has a column.
func (r Row) Has(column string) bool {
	_, ok := r.columns[column]
	return ok
}

var plainNumber = strings.NewReplacer(",", ".", "−", "-")

// Small reads a number that never has thousands, so that a comma in it is a decimal comma.
func (r Row) Small(column string) (n float64, ok bool) {
	n, err := strconv.ParseFloat(plainNumber.Replace(strings.TrimSuffix(r.Cell(column), "°")), 64)
	return n, err == nil
}

// Degrees reads the columns Lat and Lon. It does not check their range.
func (r Row) Degrees() (lat, lon float64, err error) {
	var angles [2]float64
	for i, column := range []string{"lat", "lon"} {
		var ok bool
		if angles[i], ok = r.Small(column); !ok {
			return 0, 0, fmt.Errorf("the %s %.40q is not in decimal degrees, such as -77.4875", column, r.Cell(column))
		}
	}
	return angles[0], angles[1], nil
}

func decodeText(file []byte) (string, error) {
	if bytes.HasPrefix(file, []byte("PK\x03\x04")) {
		return "", errors.New("this is a workbook or a zip file: save the sheet as CSV UTF-8")
	}
	decoded, _, err := transform.Bytes(encodings.BOMOverride(transform.Nop), file)
	if err != nil {
		return "", err
	}
	text := strings.NewReplacer("\r\r\n", "\n", "\r\n", "\n", "\r", "\n").Replace(string(decoded))
	if i := strings.IndexFunc(text, func(r rune) bool { return r == utf8.RuneError || r == 0 }); i >= 0 {
		return "", fmt.Errorf("line %d is not UTF-8 text: save the sheet as CSV UTF-8", 1+strings.Count(text[:i], "\n"))
	}
	return text, nil
}

// table reads the rows under a header.
type table struct {
	rows    *csv.Reader
	header  []string
	columns map[string]int
	// headless has the columns that have been seen with a cell, and have no heading.
	headless map[int]bool
}

func newTable(text string, separator rune) *table {
	t := &table{rows: csv.NewReader(strings.NewReader(text)), headless: map[int]bool{}}
	// With tabs, trimming would swallow empty cells.
	t.rows.Comma, t.rows.FieldsPerRecord, t.rows.TrimLeadingSpace = separator, -1, separator != '\t'
	return t
}

// findHeader takes as the separator the one that makes a header of an early row.
func (l Layout) findHeader(text string) (*table, error) {
	missing := names(l.Needed)
	for _, separator := range ",;\t|" {
		t := newTable(text, separator)
		for range headerWithin {
			above := text[:t.rows.InputOffset()]
			t.header, _ = t.next() // A title need not be well formed.
			t.columns = map[string]int{}
			for i, heading := range t.header {
				t.columns[l.meaningOf(heading)] = i
			}
			lacks := slices.DeleteFunc(names(l.Needed), func(column string) bool { _, ok := t.columns[column]; return ok })
			if len(lacks) == 0 {
				return t, t.checkTitle(above, names(l.Needed))
			}
			if len(lacks) < len(missing) {
				missing = lacks
			}
		}
	}
	problem := fmt.Sprintf("the header lacks %s: it needs the columns %s", strings.Join(missing, ", "), strings.Join(names(l.Needed), ", "))
	if len(l.Optional) > 0 {
		problem += ", and may have " + strings.Join(names(l.Optional), ", ")
	}
	return nil, errors.New(problem)
}

func names(columns []string) []string {
	first := make([]string, len(columns))
	for i, column := range columns {
		first[i], _, _ = strings.Cut(column, " ")
	}
	return first
}

var notAlphanumeric = regexp.MustCompile(`[^\pL\pN]+`)

func (l Layout) meaningOf(heading string) string {
	plain := func(text string) string { return strings.ToLower(notAlphanumeric.ReplaceAllString(text, "")) }
	heading = plain(heading)
	for _, column := range slices.Concat(l.Needed, l.Optional) {
		if spellings := strings.Fields(column); slices.ContainsFunc(spellings, func(s string) bool { return plain(s) == heading }) {
			return spellings[0]
		}
	}
	return ""
}

// next returns the next row that is not empty, with its cells trimmed.
func (t *table) next() ([]string, error) {
	for {
		row, err := t.rows.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", broken.StartLine, broken.Err)
		}
		if err != nil {
			return nil, err
		}
		if row = trimmed(row); len(row) > 0 {
			return row, nil
		}
	}
}

// trimmed trims each cell, and drops the empty ones at the row's end.
func trimmed(row []string) []string {
	for i, cell := range row {
		row[i] = norm.NFC.String(strings.TrimFunc(cell, invisible))
	}
	for len(row) > 0 && row[len(row)-1] == "" {
		row = row[:len(row)-1]
	}
	return row
}

// withHeadless adds to a list of columns those in which a row has a cell under no heading.
func (t *table) withHeadless(columns, cells []string) []string {
	for i, cell := range cells[:min(len(cells), len(t.header))] {
		if cell != "" && t.header[i] == "" && !t.headless[i] {
			t.headless[i], columns = true, append(columns, fmt.Sprintf("column %d", i+1))
		}
	}
	return columns
}

func invisible(r rune) bool { return unicode.IsSpace(r) || unicode.In(r, unicode.Cf, unicode.Cc) }

func (t *table) check(row Row, needed []string) error {
	if len(row.cells) > len(t.header) {
		return fmt.Errorf("it has %d cells and the header has %d: a cell with %q in it needs quotes", len(row.cells), len(t.header), t.rows.Comma)
	}
	for _, column := range needed {
		if row.Cell(column) == "" {
			return fmt.Errorf("the %s is empty", column)
		}
	}
	return nil
}

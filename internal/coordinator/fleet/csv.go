package fleet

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
	"time"
	"unicode"
	"unicode/utf8"

	encodings "golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
	"golang.org/x/text/unicode/norm"

	"regioncheck/api"
)

// headerWithin is how many rows may come before the header, such as a title.
const headerWithin = 20

// meanings maps a heading, in lower case and with only its letters and digits, to its column.
var meanings = map[string]string{
	"name": "name", "server": "name", "servername": "name", "host": "name", "hostname": "name",
	"country": "country", "region": "country", "promised": "country", "promisedcountry": "country",
	"site": "site", "lat": "lat", "latitude": "lat", "lon": "lon", "lng": "lon", "long": "lon", "longitude": "lon",
	"interval": "interval", "intervalseconds": "interval", "key": "key", "publickey": "key",
}

var neededColumns = []string{"name", "country", "site", "lat", "lon"}

// sheet reads the rows under a header.
type sheet struct {
	rows    *csv.Reader
	header  []string
	columns map[string]int
}

// parseCSV reads a list of servers as a spreadsheet saves it, and names the columns that it left unread.
func parseCSV(file []byte) (list []listed, ignored []string, err error) {
	text, err := decodeText(file)
	if err != nil {
		return nil, nil, err
	}
	s, err := findHeader(text)
	if err != nil {
		return nil, nil, err
	}
	for i, heading := range s.header {
		if column := meaningOf(heading); column == "" && heading != "" {
			ignored = append(ignored, heading)
		} else if column != "" && s.columns[column] != i {
			return nil, nil, fmt.Errorf("the columns %.40q and %.40q both give the %s: rename one", heading, s.header[s.columns[column]], column)
		}
	}
	for len(list) <= api.MaxServers {
		row, err := s.next()
		if errors.Is(err, io.EOF) {
			break
		}
		if err != nil {
			return nil, nil, err
		}
		if slices.Equal(row, s.header) { // Two exports were pasted together.
			continue
		}
		line, _ := s.rows.FieldPos(0)
		item := listed{where: fmt.Sprintf("line %d", line)}
		if item.Server, err = s.server(row); err != nil {
			return nil, nil, fmt.Errorf("%s: %w", item.where, err)
		}
		list = append(list, item)
	}
	if len(list) == 0 {
		return nil, nil, errors.New("there are no servers under the header")
	}
	return list, ignored, nil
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

// findHeader takes as the separator the one that makes a header of an early row.
func findHeader(text string) (*sheet, error) {
	missing := neededColumns
	for _, separator := range ",;\t|" {
		s := &sheet{rows: csv.NewReader(strings.NewReader(text))}
		// With tabs, trimming would swallow empty cells.
		s.rows.Comma, s.rows.FieldsPerRecord, s.rows.TrimLeadingSpace = separator, -1, separator != '\t'
		for range headerWithin {
			s.header, _ = s.next() // A title need not be well formed.
			s.columns = map[string]int{}
			for i, heading := range s.header {
				s.columns[meaningOf(heading)] = i
			}
			lacks := slices.DeleteFunc(slices.Clone(neededColumns), func(column string) bool { _, ok := s.columns[column]; return ok })
			if len(lacks) == 0 {
				return s, nil
			}
			if len(lacks) < len(missing) {
				missing = lacks
			}
		}
	}
	return nil, fmt.Errorf("the header lacks %s: it needs the columns %s, and may have interval and key",
		strings.Join(missing, ", "), strings.Join(neededColumns, ", "))
}

var notAlphanumeric = regexp.MustCompile(`[^\pL\pN]+`)

func meaningOf(heading string) string {
	return meanings[strings.ToLower(notAlphanumeric.ReplaceAllString(heading, ""))]
}

// next returns the next row that is not empty, with its cells trimmed.
func (s *sheet) next() ([]string, error) {
	for {
		row, err := s.rows.Read()
		if broken, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", broken.StartLine, broken.Err)
		}
		if err != nil {
			return nil, err
		}
		for i, cell := range row {
			row[i] = norm.NFC.String(strings.TrimFunc(cell, invisible))
		}
		for len(row) > 0 && row[len(row)-1] == "" {
			row = row[:len(row)-1]
		}
		if len(row) > 0 {
			return row, nil
		}
	}
}

func invisible(r rune) bool { return unicode.IsSpace(r) || unicode.In(r, unicode.Cf, unicode.Cc) }

func (s *sheet) server(row []string) (server api.Server, err error) {
	if len(row) > len(s.header) {
		return server, fmt.Errorf("it has %d cells and the header has %d: a cell with %q in it needs quotes", len(row), len(s.header), s.rows.Comma)
	}
	cell := func(column string) string {
		if i, ok := s.columns[column]; ok && i < len(row) {
			return row[i]
		}
		return ""
	}
	for _, column := range neededColumns {
		if cell(column) == "" {
			return server, fmt.Errorf("the %s is empty", column)
		}
	}
	server.Name, server.Key, server.Region, server.Site = cell("name"), cell("key"), cell("country"), cell("site")
	if server.Position.Lat, err = degrees("lat", cell("lat")); err != nil {
		return server, err
	}
	if server.Position.Lon, err = degrees("lon", cell("lon")); err != nil {
		return server, err
	}
	server.IntervalSeconds, err = seconds(cell("interval"))
	return server, err
}

// No angle has thousands, so a comma in one is a decimal comma.
var plainNumber = strings.NewReplacer(",", ".", "−", "-", "°", "")

func degrees(column, text string) (float64, error) {
	angle, err := strconv.ParseFloat(plainNumber.Replace(text), 64)
	if err != nil {
		return 0, fmt.Errorf("the %s %.40q is not in decimal degrees, such as -77.4875", column, text)
	}
	return angle, nil
}

// wholeSeconds allows the decimals that a number format adds, but not what may be thousands.
var wholeSeconds = regexp.MustCompile(`^(\d+)([.,]00?)?$`)

func seconds(text string) (int, error) {
	if text == "" {
		return 0, nil
	}
	interval, err := time.ParseDuration(wholeSeconds.ReplaceAllString(strings.ReplaceAll(strings.ToLower(text), " ", ""), "${1}s"))
	if err != nil || interval <= 0 || interval%time.Second != 0 {
		return 0, fmt.Errorf("the interval %.40q is neither whole seconds, such as 3600, nor a time such as 5m or 1h", text)
	}
	return int(interval.Seconds()), nil
}

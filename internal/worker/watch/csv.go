package watch

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
	"unicode"

	"regioncheck/api"
	"regioncheck/internal/base/sheet"
)

var serverSheet = sheet.Layout{
	Needed:   []string{"name server servername host hostname", "country region promised promisedcountry", "site", sheet.Lat, sheet.Lon},
	Optional: []string{"interval intervalseconds", "key publickey", "expectaddress", "labels label", "commitment"},
}

// parseCSV reads a list of servers as a spreadsheet saves it, and names the columns that it left unread.
func parseCSV(file []byte) (list []listed, ignored []string, err error) {
	ignored, err = serverSheet.Read(file, func(row sheet.Row) (err error) {
		server := api.Server{Name: row.Cell("name"), Key: row.Cell("key"), Data: row.Cell("commitment")}
		server.Region, server.Site = row.Cell("country"), row.Cell("site")
		if server.Position.Lat, server.Position.Lon, err = row.Degrees(); err != nil {
			return err
		}
		if server.IntervalSeconds, err = seconds(row.Cell("interval")); err != nil {
			return err
		}
		if server.Labels, err = labels(row.Cell("labels")); err != nil {
			return err
		}
		server.ExpectAddress = words(row.Cell("expectaddress"))
		item := listed{server, fmt.Sprintf("line %d", row.Line), !row.Has("interval"), !row.Has("expectaddress"), !row.Has("labels")}
		if list = append(list, item); len(list) > api.MaxListedServers {
			return sheet.ErrStop
		}
		return nil
	})
	if err != nil {
		return nil, nil, err
	}
	if len(list) == 0 {
		return nil, nil, errors.New("there are no servers under the header")
	}
	return list, ignored, nil
}

// words splits a cell that holds a list.
func words(cell string) []string {
	return slices.Collect(strings.FieldsFuncSeq(cell, func(r rune) bool { return r == ',' || r == ';' || unicode.IsSpace(r) }))
}

// labels splits a cell at its semicolons. It refuses "Acme Corp" and "Acme,Inc", because each may be one customer's name, and
// splitting it would put the server on the statement of everyone who shares a word of that name.
func labels(cell string) ([]string, error) {
	list := words(cell)
	if slices.ContainsFunc(strings.Split(cell, ";"), func(label string) bool { return len(words(label)) > 1 }) {
		return nil, fmt.Errorf("the labels %.80q may be one name or several, and a label has no spaces or commas: write %.80q for one, or %.80q for several",
			cell, strings.Join(list, "-"), strings.Join(list, ";"))
	}
	return list, nil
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

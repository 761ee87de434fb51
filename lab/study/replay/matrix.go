// Package replay puts round trips that were measured between real hosts through
// the survey and the judge. Every host is a verifier, and in turn a prover.
package replay

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"regioncheck/api"
	"regioncheck/internal/coordinator/survey"
)

// Host is a row of hosts.csv. Its Verifier is "name (id)" and its Metro the name.
type Host struct {
	api.Listing
	Country string
}

// Matrix is a set of hosts and the round trips between them.
type Matrix struct {
	Hosts []Host
	Trips []survey.Trip
}

// ReadMatrix reads hosts.csv and rtt.csv from dir. Each host's position is
// taken to be true within errorKm.
func ReadMatrix(dir string, errorKm float64) (*Matrix, error) {
	var m Matrix
	names := map[string]string{} // by id
	err := readRows(filepath.Join(dir, "hosts.csv"), []string{"id", "name", "country_iso2", "lat", "lon"}, func(row []string) error {
		id, name := row[0], row[1]
		if _, taken := names[id]; taken {
			return fmt.Errorf("id %q is used twice", id)
		}
		names[id] = fmt.Sprintf("%s (%s)", name, id)
		lat, latErr := number("lat", row[3], -90, 90)
		lon, lonErr := number("lon", row[4], -180, 180)
		listing := api.Listing{Verifier: names[id], Metro: name, Position: api.Point{Lat: lat, Lon: lon}, ErrorKm: errorKm}
		m.Hosts = append(m.Hosts, Host{listing, row[2]})
		return errors.Join(latErr, lonErr)
	})
	if err != nil {
		return nil, err
	}
	err = readRows(filepath.Join(dir, "rtt.csv"), []string{"src", "dst", "min_rtt_ms"}, func(row []string) error {
		for _, id := range row[:2] {
			if names[id] == "" {
				return fmt.Errorf("hosts.csv has no id %q", id)
			}
		}
		ms, err := number("min_rtt_ms", row[2], 0, float64(time.Hour.Milliseconds()))
		if row[0] != row[1] {
			m.Trips = append(m.Trips, survey.Trip{
				Timer: names[row[0]], Prover: names[row[1]], RTT: time.Duration(ms * float64(time.Millisecond)),
			})
		}
		return err
	})
	return &m, err
}

func number(column, text string, least, most float64) (float64, error) {
	if n, err := strconv.ParseFloat(text, 64); err == nil && n >= least && n <= most {
		return n, nil
	}
	return 0, fmt.Errorf("%s %q is not a number from %.0f to %.0f", column, text, least, most)
}

// readRows gives use the named columns of each row that is not blank.
func readRows(path string, columns []string, use func(row []string) error) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if !utf8.Valid(data) {
		return fmt.Errorf("%s is not UTF-8 text", path)
	}
	reader := csv.NewReader(strings.NewReader(strings.TrimPrefix(string(data), "\ufeff")))
	var at []int // of each column, once the header is read
	for {
		record, err := reader.Read()
		if errors.Is(err, io.EOF) {
			return nil
		}
		if err != nil {
			return fmt.Errorf("%s: %w", path, err)
		}
		for i := range record {
			record[i] = strings.TrimSpace(record[i])
		}
		switch {
		case strings.Join(record, "") == "":
		case at == nil:
			at, err = findColumns(record, columns)
		default:
			row := make([]string, len(at))
			for i := range at {
				row[i] = record[at[i]]
			}
			err = use(row)
		}
		if err != nil {
			line, _ := reader.FieldPos(0)
			return fmt.Errorf("%s, line %d: %w", path, line, err)
		}
	}
}

func findColumns(header, columns []string) (at []int, err error) {
	for _, column := range columns {
		i := slices.IndexFunc(header, func(name string) bool { return strings.EqualFold(name, column) })
		if i < 0 {
			return nil, fmt.Errorf("the header must name the columns %s, with commas between them", strings.Join(columns, ","))
		}
		at = append(at, i)
	}
	return at, nil
}

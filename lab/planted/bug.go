package main

import (
	"errors"
	"fmt"
	"os"
	"regexp"
	"strings"
)

// bug is an edit that turns a guard off, and the test that must then fail.
type bug struct {
	number            int // from 1
	description, file string
	old, replacement  string
	test              test
}

// A test is a package's folder, and flags of go test that name one or more of its tests.
type test struct{ pkg, flags string }

var testLine = regexp.MustCompile(`^(\./[\w/]+) (-run \S.*)$`)

func readLists(paths []string) (bugs []bug, err error) {
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		for paragraph := range strings.SplitSeq(strings.TrimSpace(string(text)), "\n\n") {
			b, err := parseBug(paragraph)
			if err != nil {
				return nil, fmt.Errorf("%s: %w", path, err)
			}
			b.number = len(bugs) + 1
			bugs = append(bugs, b)
		}
	}
	if len(bugs) == 0 {
		return nil, errors.New("no bugs are listed: run this in the repository's root")
	}
	return bugs, nil
}

func parseBug(paragraph string) (b bug, err error) {
	for line := range strings.Lines(strings.TrimSpace(paragraph)) {
		switch key, value, _ := strings.Cut(strings.TrimSpace(line), ": "); {
		case line[0] == '-':
			b.old += line[1:]
		case line[0] == '+':
			b.replacement += line[1:]
		case key == "bug":
			b.description = value
		case key == "file":
			b.file = value
		case key == "test":
			match := testLine.FindStringSubmatch(value)
			if match == nil {
				return b, fmt.Errorf("%q must name one package, and then its test with -run", value)
			}
			b.test = test{pkg: match[1], flags: match[2]}
		default:
			return b, fmt.Errorf("cannot read the line %q", line)
		}
	}
	if b.description == "" || b.file == "" || b.test.pkg == "" || b.old == "" {
		return b, fmt.Errorf("a bug needs the lines bug, file, test and -:\n%s", paragraph)
	}
	return b, nil
}

// plant returns the source with the bug in it.
func (b bug) plant(source string) (string, error) {
	old := regexp.MustCompile(strings.Join(strings.Fields(regexp.QuoteMeta(b.old)), `\s+`))
	if found := len(old.FindAllStringIndex(source, -1)); found != 1 {
		return "", fmt.Errorf("the text to replace stands %d times in %s", found, b.file)
	}
	return old.ReplaceAllLiteralString(source, strings.TrimSpace(b.replacement)), nil
}

package region

import (
	"regexp"
	"slices"
	"strings"
)

// What a reader does not understand may be a hole, or the border that was meant. So it passes over only what its format's
// list names as a description, and refuses the rest. It searches even those for a ring. These tests of text serve every format.

// ringLike finds a ring in a description: by the name of its list, as three positions in a row, which may be
// objects or have points of the compass, or as WKT. Two positions are a bounding box.
var ringLike = regexp.MustCompile(`(?i)"(?:coordinates|arcs|rings|holes|interiors)"\s*:\s*(?:\[\s*[\[{]|[\["](?:[\s,"]*[-+]?\.?\d[-+\d.e]*[\s,"]){5})` +
	`|(?:\{[^{}]*"(?:lat|latitude|y)"\s*:\s*"?[-\d][^{}]*\}[\s,]*){3}` +
	`|POLYGON[ZM\s]*\(\s*\(` +
	`|(?:(?:\b[NS] ?` + angle + `[,/ ]*[EW] ?` + angle + `|\b` + angle + `[NS][,/ ]*` + angle + `[EW]\b)\D{0,12}?){3}`)

// angle is degrees, perhaps with minutes and seconds.
const angle = `\d[\d.°º'"′″\\ ]*`

var (
	// listsInARow finds three or more lists of numbers. The last may be cut short.
	listsInARow = regexp.MustCompile(`(?i)(?:\[[-+\d.e\s"]+,[-+\d.e\s",]+\]\s*,\s*){2,}\[\s*"?[-\d][-+\d.e\s",]*`)
	// numberRun finds numbers with nothing between them but signs, or single letters as in an SVG path.
	numberRun = regexp.MustCompile(`(?:\d+(?:\.\d+)?(?:[-+\s,;|/"()\[\]]+L?|L)[-+\s]*){7,}\d+(?:\.\d+)?`)
)

// showsRing is ringLike, and also finds positions that are lists.
func showsRing(text []byte) bool {
	return ringLike.Match(text) || slices.ContainsFunc(listsInARow.FindAllString(string(text), -1), mayBeRing)
}

var year = regexp.MustCompile(`^(1[5-9]|20)\d\d$`)

// mayBeRing tells lists of positions, in any unit, from a table by years.
func mayBeRing(lists string) bool {
	first := anyNumber.FindString(lists)
	last := anyNumber.FindString(lists[strings.LastIndex(lists, "[")+1:])
	return first == last || !year.MatchString(first) || !year.MatchString(last)
}

// showsClosedRun finds a ring in a notation of its own, by four or more pairs of numbers that end as they began.
func showsClosedRun(text []byte) bool {
	return slices.ContainsFunc(numberRun.FindAllString(string(text), -1), func(run string) bool {
		numbers := anyNumber.FindAllString(run, -1)
		first, second, last := numbers[:2], numbers[2:4], numbers[len(numbers)-2:]
		return len(numbers)%2 == 0 && slices.Equal(first, last) && !slices.Equal(first, second)
	})
}

// holdsRing is showsRing for a property. Nearly all are too short or too plain to need the search.
func holdsRing(name, value string) bool {
	const shortest = len("4,4 6,4 6,6")
	if len(value) < shortest || !strings.ContainsAny(value, "0123456789") || !strings.ContainsAny(value, ", ") {
		return false
	}
	if value[0] != '[' && value[0] != '{' {
		value = `"` + value + `"`
	}
	return showsRing([]byte(`"` + name + `":` + value))
}

// numbersInARow finds more numbers than a bounding box with heights has, with no word between them. A closed ring has eight.
var numbersInARow = regexp.MustCompile(`(?:[-+]?\d+(?:\.\d+)?[\s,;|"()\[\]]+){6}[-+]?\d`)

// showsPositions reports whether a document has a ring in a notation that a person could read.
func showsPositions(text []byte) bool {
	return ringLike.Match(text) || listsInARow.Match(text) || numbersInARow.Match(text)
}

var (
	wordsOnly = regexp.MustCompile(`^[\pL\pM\pN\s.,:;!&'’"()©/_+-]*$`)
	anyNumber = regexp.MustCompile(`\d+(?:\.\d+)?`)
	date      = regexp.MustCompile(`\d{4}-\d\d-\d\d(?:[T ][\d:.]+(?:[-+]\d\d:?\d\d)?)?`)
	longWord  = regexp.MustCompile(`[A-Za-z0-9+]{32}`)
)

// isPlainText reports whether text is words, dates and fewer numbers than three positions need. Encodings of geometry, such
// as WKB or a polyline, have other signs or long runs of letters.
func isPlainText(text string) bool {
	const threePositions = 6
	text = date.ReplaceAllString(strings.TrimSpace(text), "")
	return wordsOnly.MatchString(text) && !longWord.MatchString(text) && len(anyNumber.FindAllString(text, threePositions)) < threePositions
}

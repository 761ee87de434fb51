package sheet

import "regexp"

// formulaStart also looks after a semicolon, a tab or a line's end. A spreadsheet that does not
// split at commas, as in many countries, starts a new cell there.
var formulaStart = regexp.MustCompile(`(^|[;\t\r\n])([ \f"]*[-+=@＝＋－＠])`)

// Text puts an apostrophe before what a spreadsheet would take for a formula.
func Text(cell string) string { return formulaStart.ReplaceAllString(cell, "$1'$2") }

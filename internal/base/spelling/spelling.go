// Package spelling tells when two names that people have typed are the same name.
//
// Its answers follow the Unicode tables that it was built with. So never store a key, and never let one decide a verdict.
package spelling

import (
	"iter"
	"strings"
	"unicode"

	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// Key is equal for names that differ only in case, spacing, punctuation, accents or Unicode form. Numbers stay apart, so
// rack 1-12 is not rack 11-2.
func Key(name string) string {
	var key strings.Builder
	afterDigit, gap := false, false
	for _, r := range plainly.Replace(norm.NFKD.String(cases.Fold().String(norm.NFKD.String(name)))) {
		switch {
		case isAccent(r) || unicode.In(r, unicode.Cf, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point):
		case unicode.In(r, unicode.Z, unicode.P, unicode.Cc):
			gap = true
		default:
			if gap && afterDigit && unicode.IsDigit(r) {
				key.WriteByte(' ')
			}
			key.WriteRune(r)
			afterDigit, gap = unicode.IsDigit(r), false
		}
	}
	return key.String()
}

// plainly has what people type for letters that Unicode does not take apart, and for signs that it does not call punctuation.
var plainly = strings.NewReplacer("ı", "i", "ł", "l", "ø", "o", "đ", "d", "ð", "d", "ħ", "h", "æ", "ae", "œ", "oe", "`", "'", "ʻ", "'", "ʼ", "'", "−", "-")

// isAccent knows those of Latin, Greek and Cyrillic. The marks of other scripts are vowels, or change a consonant.
func isAccent(r rune) bool { return r >= 0x300 && r <= 0x36f }

// Same reports whether two names have one Key.
func Same(a, b string) bool { return a == b || Key(a) == Key(b) }

// A Book gives each name one spelling.
type Book struct{ usual map[string]string }

// Usual returns the Book that has each name as it is most often spelt. Of spellings that are as common, it has the earliest.
func Usual(names []string) Book {
	return UsualOf(func(yield func(string, int) bool) {
		for _, name := range names {
			if !yield(name, 1) {
				return
			}
		}
	})
}

// UsualOf is Usual for names that each stand for some number of uses. It goes through them twice.
func UsualOf(names iter.Seq2[string, int]) Book {
	counts := map[string]int{}
	for name, uses := range names {
		counts[name] += uses
	}
	usual := map[string]string{}
	for name := range names {
		key := Key(name)
		if best, found := usual[key]; !found || counts[name] > counts[best] {
			usual[key] = name
		}
	}
	return Book{usual}
}

// Of returns the Book's spelling of a name, or the name itself if it has none.
func (b Book) Of(name string) string {
	if usual, found := b.usual[Key(name)]; found {
		return usual
	}
	return name
}

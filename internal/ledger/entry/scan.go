package entry

// LastKey sorts after every catalog key, since those are UTF-8. So does a prefix with it, after every key with that prefix.
const LastKey = "\xff"

// A Range selects the catalog's keys from From to before To, less those with a prefix in Skip.
type Range struct {
	From, To string
	Skip     []string
}

// Rows are a page of a Range.
type Rows struct {
	Entries []Entry
	// Next is the From of the following page, or empty after the last.
	Next string
}

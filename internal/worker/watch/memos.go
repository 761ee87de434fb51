package watch

import (
	"time"

	"regioncheck/internal/base/memo"
)

// memos are what reads keep for their next page, or for their repeat if they ran out of time. Callers choose the keys, and one worker
// serves every tenant, so each has a bound for all tenants together. Losing an entry costs only time.
type memos struct {
	// tenures has one search for each label, so a customer's exports replace only its own.
	tenures *memo.Cache[tenureSearch, *pastTenures]
	// searches has the id of the day at which each was cut short.
	searches *memo.Cache[labelSearch, string]
	// barren has what each search had ruled out when it was cut short.
	barren *memo.Cache[versionSearch, []idRange]
	// memberships says whether a stored list has a label.
	memberships *memo.Cache[membership, bool]
}

func newMemos() memos {
	return memos{
		tenures:     memo.New[tenureSearch, *pastTenures](256<<20, 5*time.Minute), // It names servers, which may be erased.
		searches:    memo.New[labelSearch, string](4<<20, 24*time.Hour),
		barren:      memo.New[versionSearch, []idRange](16<<20, 24*time.Hour),
		memberships: memo.New[membership, bool](64<<20, 24*time.Hour),
	}
}

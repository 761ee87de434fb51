package api

import (
	"fmt"
	"net/http"
	"time"
)

// Code names a kind of refusal. Codes are stable, and the text beside them is not.
type Code string

// Refusals: the request itself must change, or for CodeSlowBody its link.
const (
	CodeBadRequest       Code = "bad_request"
	CodeBadKey           Code = "bad_subject_key"
	CodeBadToken         Code = "bad_token"
	CodeBadPrevious      Code = "bad_previous"
	CodeBadReport        Code = "bad_report"
	CodeBadRegion        Code = "bad_region"
	CodeUnauthorized     Code = "unauthorized"
	CodeForbidden        Code = "forbidden"
	CodeNotFound         Code = "not_found"
	CodeUnknownRegion    Code = "unknown_region"
	CodeMethodNotAllowed Code = "method_not_allowed"
	CodeConflict         Code = "conflict"
	CodeExpired          Code = "challenge_expired"
	CodeSetAside         Code = "verdict_set_aside"
	CodeTooLarge         Code = "too_large"
	CodeWrongMediaType   Code = "wrong_media_type"
	CodeSlowBody         Code = "slow_body"
	CodeNoSecondLook     Code = "no_second_look"
	CodeOutsideRegions   Code = "outside_regions"
)

// CodeNotDue tells the agent of a server with data to make a new ask after Problem.RetryAfter. Nothing is wrong.
const CodeNotDue Code = "not_due"

// Retry-later: the same request may succeed after Problem.RetryAfter.
const (
	CodeOverloaded   Code = "overloaded"
	CodeSubjectLimit Code = "subject_limit"
	CodeNoCoverage   Code = "no_coverage"
	CodeUnavailable  Code = "unavailable"
)

var statuses = map[Code]int{
	CodeBadRequest:       http.StatusBadRequest,
	CodeBadKey:           http.StatusBadRequest,
	CodeBadToken:         http.StatusBadRequest,
	CodeBadPrevious:      http.StatusBadRequest,
	CodeBadReport:        http.StatusBadRequest,
	CodeBadRegion:        http.StatusBadRequest,
	CodeUnauthorized:     http.StatusUnauthorized,
	CodeForbidden:        http.StatusForbidden,
	CodeNotFound:         http.StatusNotFound,
	CodeUnknownRegion:    http.StatusNotFound,
	CodeMethodNotAllowed: http.StatusMethodNotAllowed,
	CodeConflict:         http.StatusConflict,
	CodeNoSecondLook:     http.StatusConflict,
	CodeOutsideRegions:   http.StatusConflict,
	CodeNotDue:           http.StatusConflict,
	CodeExpired:          http.StatusGone,
	CodeSetAside:         http.StatusGone,
	CodeTooLarge:         http.StatusRequestEntityTooLarge,
	CodeWrongMediaType:   http.StatusUnsupportedMediaType,
	CodeSlowBody:         http.StatusRequestTimeout,
	CodeOverloaded:       http.StatusTooManyRequests,
	CodeSubjectLimit:     http.StatusTooManyRequests,
	CodeNoCoverage:       http.StatusServiceUnavailable,
	CodeUnavailable:      http.StatusServiceUnavailable,
}

// Problem is an error answer, in the form of RFC 9457.
type Problem struct { //nolint:errname // the RFC's name
	Title  string `json:"title"`
	Status int    `json:"status"`
	Code   Code   `json:"code"`
	Detail string `json:"detail"`
	// RetryAfterMs is set on retry-later. The Retry-After header rounds it up to seconds.
	RetryAfterMs int64 `json:"retry_after_ms,omitzero"`
	// Everywhere says of CodeOverloaded that no other coordinator has more room.
	Everywhere bool `json:"everywhere,omitzero"`
}

// Refuse returns the problem with that code.
func Refuse(code Code, format string, args ...any) *Problem {
	return RetryLater(code, 0, fmt.Sprintf(format, args...))
}

// RetryLater returns the problem with that code, asking the caller to wait.
func RetryLater(code Code, after time.Duration, detail string) *Problem {
	status := statuses[code]
	return &Problem{
		Title: http.StatusText(status), Status: status, Code: code, Detail: detail, RetryAfterMs: after.Milliseconds(),
	}
}

func (p *Problem) Error() string { return p.Detail + " (" + string(p.Code) + ")" }

// Temporary reports whether this is retry-later.
func (p *Problem) Temporary() bool {
	return p.Status == http.StatusTooManyRequests || p.Status >= http.StatusInternalServerError
}

// RetryAfter is how long to wait before trying again.
func (p *Problem) RetryAfter() time.Duration { return time.Duration(p.RetryAfterMs) * time.Millisecond }

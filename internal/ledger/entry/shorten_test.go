package entry

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAShortenedVerdictIsCompletedFromTheProposal(t *testing.T) {
	for _, c := range [][3]string{
		{"same", "same", ""}, {"head-AB-tail", "head-XY-tail", "AB"}, {"erased", "whole", "erased"},
		{"aaaa", "aa", "aa"}, {"aa", "aaaa", ""}, {"none proposed", "", "none proposed"},
	} {
		r := Result{Saved: Saved{Body: []byte(c[0])}}
		r.Shorten([]byte(c[1]))
		assert.Equal(t, c[2], string(r.Saved.Body))
		r.Complete([]byte(c[1]))
		assert.Equal(t, Result{Saved: Saved{Body: []byte(c[0])}}, r)
	}
	r := Result{Head: 3, Tail: 2}
	r.Complete([]byte("four"))
	assert.Error(t, r.Err)
}

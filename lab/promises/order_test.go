package main

import (
	"slices"
	"testing"
)

func TestWideScenariosStartFirstAndShortOnesLast(t *testing.T) {
	got := inStartingOrder([]string{"archive", "deleted", "links", "rush", "three"})
	if want := []string{"rush", "archive", "three", "links", "deleted"}; !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

package tree_test

import (
	"testing"

	"regioncheck/internal/protocol/tree"
)

// BenchmarkAdd is what the tree costs for each verdict, when it is packed or first asked about.
func BenchmarkAdd(b *testing.B) {
	section := tree.NewSection(tree.State{})
	for b.Loop() {
		section.Add(tree.Leaf{Seq: section.End.Size + 1})
	}
	b.ReportMetric(float64(len(section.Encode()))/float64(b.N), "bytes/verdict")
}

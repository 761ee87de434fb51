package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAStalledReaderCostsOnlyLinesAndIsToldHowMany(t *testing.T) {
	from, to := io.Pipe()
	q, padding := New(to), strings.Repeat(" ", 1<<10)
	const written = 3 * maxBytes >> 10
	for i := range written {
		fmt.Fprintln(q, i, padding)
	}
	lines, read := bufio.NewScanner(from), 0
	for lines.Scan() && !strings.Contains(lines.Text(), "dropped") {
		read++
	}
	require.GreaterOrEqual(t, read, maxBytes>>11)
	require.Contains(t, lines.Text(), `"lines":`)
	require.NoError(t, from.Close())
	fmt.Fprintln(q, "nobody reads this")
	q.Flush()
}

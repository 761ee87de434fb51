package upload

import (
	"bytes"
	"context"
)

// ParseWithin is Parse with other limits.
func ParseWithin(ctx context.Context, program string, file []byte, where []string, memory, cpuSeconds uint64) (Parsed, error) {
	j := job{Limits: limits{memory, cpuSeconds}}
	j.Where = where
	return j.run(ctx, program, bytes.NewReader(file))
}

package cli_test

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/cli"
)

func TestAuditTakesNoEmptySelectorForEverybody(t *testing.T) {
	for _, flag := range []string{"--subject", "--context", "--region"} {
		var out, errs bytes.Buffer
		assert.NotZero(t, cli.Run(t.Context(), []string{"audit", flag, ""}, new(bytes.Buffer), &out, &errs))
		assert.Contains(t, errs.String(), flag+" is empty")
	}
}

package glob_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"regioncheck/internal/base/glob"
)

func TestNamesAreSelectedOnceAndIdlePatternsAreTold(t *testing.T) {
	selected, idle := glob.Names([]string{"abq-1", "den-1", "den-2", "slc-1"}, "slc-1", "dne-*", "den-*", "den-2", "[")
	assert.Equal(t, []string{"den-1", "den-2", "slc-1"}, selected)
	assert.Equal(t, []string{"dne-*", "["}, idle)
}

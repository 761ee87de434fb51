package upload_test

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"regioncheck/internal/coordinator/upload"
	"regioncheck/internal/geo"
	"regioncheck/internal/geo/region"
	"regioncheck/lab/labtest"
)

func TestAChildParsesAsThisProcessDoesAndEndsWithItsCaller(t *testing.T) {
	program := labtest.Program(t, "regioncheck")
	file := []byte(`{"type":"Feature","properties":{"name":"a"},"geometry":{"type":"Polygon","coordinates":[[[0,0],[1,0],[1,1],[0,1],[0,0]]]}}`)
	for i, options := range []region.Options{{Where: []string{"name=a"}, Centre: &geo.Point{Lat: 0.25, Lon: 0.75}}, {Where: []string{"name=b"}}} {
		here, err := upload.Parse(t.Context(), "", file, nil, options)
		require.NoError(t, err)
		there, err := upload.Parse(t.Context(), program, file, nil, options)
		require.NoError(t, err)
		assert.Equal(t, string(here.Encoded)+here.Refusal, string(there.Encoded)+there.Refusal)
		assert.Equal(t, i == 1, there.Refusal != "")
	}
	left, leave := context.WithCancel(t.Context())
	leave()
	_, err := upload.Parse(left, program, file, nil, region.Options{})
	assert.ErrorIs(t, err, context.Canceled)
}

func TestAFileThatTakesTooMuchIsRefused(t *testing.T) {
	program := labtest.Program(t, "regioncheck")
	file := []byte(`{"type":"FeatureCollection","features":[` + strings.Repeat(`{"id":1},`, 900_000) + `{}]}`)
	parsed, err := upload.ParseWithin(t.Context(), program, file, nil, 200<<20, 20)
	require.NoError(t, err)
	assert.Contains(t, parsed.Refusal, "200 MiB of memory")

	parsed, err = upload.ParseWithin(t.Context(), program, file, slices.Repeat([]string{"id=1"}, 256), 2<<30, 1)
	require.NoError(t, err)
	assert.Contains(t, parsed.Refusal, "1 s of CPU time")
}

func TestACollectorThatCrashesForLackOfMemoryIsARefusal(t *testing.T) {
	for frame, refused := range map[string]bool{"runtime.(*spanQueue).tryDrain": true, "region.Parse": false} {
		program := filepath.Join(t.TempDir(), "crash")
		script := "#!/bin/sh\necho 'SIGSEGV: segmentation violation\n\n" + frame + "' >&2\nexit 2\n"
		require.NoError(t, os.WriteFile(program, []byte(script), 0o700))
		parsed, err := upload.Parse(t.Context(), program, nil, nil, region.Options{})
		assert.Equal(t, refused, err == nil, frame)
		assert.Equal(t, refused, strings.Contains(parsed.Refusal, "of memory"), frame)
	}
}

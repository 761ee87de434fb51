package dataset

import (
	"math/rand/v2"
	"os"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"regioncheck/internal/protocol/dataproof"
)

// BenchmarkReads times one probe's reads of the file in $DATA_FILE, with a round trip's pause before each.
func BenchmarkReads(b *testing.B) {
	v, err := openVolume([]string{os.Getenv("DATA_FILE")}, nil)
	if err != nil {
		b.Skip("set DATA_FILE to a large file or a device")
	}
	r, err := newReader(32)
	require.NoError(b, err)
	defer func() { require.NoError(b, r.close(), v.close()) }()
	sectors := aligned(32 * sectorSize)
	for name, readAll := range map[string]func([]read) error{"aio": r.readAll, "threads": readEach} {
		for _, count := range []int{1, 11, dataproof.Sampled, 32} {
			b.Run(name+"/"+strconv.Itoa(count), func(b *testing.B) {
				var times []time.Duration
				reads := make([]read, count)
				for b.Loop() {
					for i := range reads {
						f, offset := v.find(rand.N(v.blocks))
						reads[i] = f.read(offset, dataproof.BlockSize, sectors[i*sectorSize:])
					}
					time.Sleep(200 * time.Microsecond)
					began := time.Now()
					err := readAll(reads)
					times = append(times, time.Since(began))
					require.NoError(b, err)
				}
				slices.Sort(times)
				b.ReportMetric(float64(times[len(times)/2].Microseconds()), "median-µs")
				b.ReportMetric(float64(times[len(times)*9/10].Microseconds()), "p90-µs")
			})
		}
	}
}

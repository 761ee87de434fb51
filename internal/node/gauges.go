package node

import (
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// watchDisk exports the room on the disk of a replica's data. A disk that cannot say has none.
func (n *node) watchDisk() {
	gauge := func(name, help string, read func(vfs.DiskUsage) uint64) {
		promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{Name: name, Help: help}, func() float64 {
			usage, _ := vfs.Default.GetDiskUsage(n.Data)
			return float64(read(usage))
		})
	}
	gauge("regioncheck_ledger_disk_free_bytes", "Room left on the disk of the data folder.", func(u vfs.DiskUsage) uint64 { return u.AvailBytes })
	gauge("regioncheck_ledger_disk_size_bytes", "The size of the disk of the data folder.", func(u vfs.DiskUsage) uint64 { return u.TotalBytes })
}

// watchPublicCertificate exports the end of the operator's certificate.
func (n *node) watchPublicCertificate() {
	promauto.With(n.metrics).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "regioncheck_node_public_certificate_expiry_timestamp_seconds", Help: "When the certificate in --tls-cert expires.",
	}, func() float64 { return float64((*n.public.Load())().Leaf.NotAfter.Unix()) })
}

// wallSeconds is the node's wall clock. Prometheus notes its own at each scrape, and the difference is the offset.
func wallSeconds() float64 { return float64(time.Now().UnixMicro()) / 1e6 }

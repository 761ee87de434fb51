package identity

import "time"

// A knownDate is a date, and the moment at which the node was told it.
type knownDate struct{ date, toldAt time.Time }

// Issued returns when the node's certificate was issued.
func (id *Identity) Issued() time.Time { return id.Certificate().NotAfter.Add(-CertificateLife) }

// KnowDate gives the cluster's date when the node last heard which certificates are revoked. From then on, the wall clock
// alone cannot make a peer's certificate expire. That admits no certificate that the node would have refused then: a
// revocation is passed on until its certificate has expired.
func (id *Identity) KnowDate(date time.Time) { id.date.Store(&knownDate{date, time.Now()}) }

// now is the time by which peers' certificates are judged. One replica that refused its peers, because its clock is wrong,
// would keep a restarted ledger down.
func (id *Identity) now() time.Time {
	now, issued := time.Now(), id.Issued()
	if !now.After(id.Certificate().NotBefore.Add(Backdate)) { // as after a flat battery
		return issued
	}
	// A peer's certificate may be half a life newer than this one, and so begin that much later.
	if earliest := issued.Add(-CertificateLife / 2); now.Before(earliest) {
		return earliest
	}
	known := id.date.Load()
	if known == nil {
		return now
	}
	latest := known.date.Add(time.Since(known.toldAt)) // That is on the monotonic clock.
	if latest.Before(issued) {
		latest = issued
	}
	if latest.Before(now) {
		return latest
	}
	return now
}

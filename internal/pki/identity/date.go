package identity

import "time"

// heardFor is how long the date of a check-in overrules a wall clock that is behind it. It must lapse: a date that is far
// ahead makes the node refuse the coordinators that could correct it.
const heardFor = time.Minute

// A knownDate is a date, and the moment at which the node was told it.
type knownDate struct {
	date, toldAt time.Time
	heard        bool // from a coordinator, and not read from a disk
}

// current adds the time since, by the monotonic clock.
func (k *knownDate) current() time.Time { return k.date.Add(time.Since(k.toldAt)) }

func (k *knownDate) fresh() bool { return k != nil && k.heard && time.Since(k.toldAt) < heardFor }

// Issued returns when the node's certificate was issued.
func (id *Identity) Issued() time.Time { return id.Certificate().NotAfter.Add(-CertificateLife) }

// KnowDate gives the cluster's date when the node last heard which certificates are revoked. From then on, the wall clock
// alone cannot make a peer's certificate expire. That admits no certificate that the node would have refused then: a
// revocation is passed on until its certificate has expired.
func (id *Identity) KnowDate(date time.Time) {
	id.date.Store(&knownDate{date: date, toldAt: time.Now()})
}

// HearDate is KnowDate for a date that a coordinator has just given. For a while, a wall clock that is behind then admits no
// certificate that has expired, whose revocation may no longer be passed on.
func (id *Identity) HearDate(date time.Time) {
	heard := &knownDate{date: date, toldAt: time.Now(), heard: true}
	id.date.Store(heard)
	if date.Before(id.Certificate().NotBefore) { // It cannot be right, and would keep every connection open for good.
		return
	}
	if earliest := id.earliestHeard.Load(); earliest == nil || date.Before(earliest.current()) {
		id.earliestHeard.Store(heard)
	}
}

// surelyPast reports whether a time has passed by every date that the node has heard, so that no step of the clocks makes it so.
// Like each of those dates, it lapses.
func (id *Identity) surelyPast(t time.Time) bool {
	earliest := id.earliestHeard.Load()
	return earliest != nil && id.date.Load().fresh() && earliest.current().After(t)
}

// now is the time by which peers' certificates are judged.
func (id *Identity) now() time.Time {
	known := id.date.Load()
	own := id.ownTime(known)
	if known.fresh() && known.current().After(own) {
		return known.current()
	}
	return own
}

// ownTime is the wall clock, within what the node knows. One replica that refused its peers, because its clock is wrong,
// would keep a restarted ledger down.
func (id *Identity) ownTime(known *knownDate) time.Time {
	now, issued := time.Now(), id.Issued()
	if !now.After(id.Certificate().NotBefore.Add(Backdate)) { // as after a flat battery
		return issued
	}
	// A peer's certificate may be half a life newer than this one, and so begin that much later.
	if earliest := issued.Add(-CertificateLife / 2); now.Before(earliest) {
		return earliest
	}
	if known == nil {
		return now
	}
	latest := known.current()
	if latest.Before(issued) {
		latest = issued
	}
	if latest.Before(now) {
		return latest
	}
	return now
}

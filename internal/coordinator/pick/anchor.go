package pick

// canAnchor reports whether enough usable verifiers are deep enough inside the region for their
// discs to fit in it. Without them nobody can be confirmed.
func (d *draft) canAnchor() bool {
	missing := d.policy.Anchors()
	for i := 0; i < len(d.metros) && missing > 0; i++ {
		if m := &d.metros[i]; m.depthKm > 0 {
			for j := 0; j < len(m.members) && missing > 0; j++ {
				if v := &m.members[j]; v.depthKm > v.errorKm && d.usable(v) {
					missing--
				}
			}
		}
	}
	return missing == 0
}

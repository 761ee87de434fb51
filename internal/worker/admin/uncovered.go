package admin

// A gap finds the regions that a view's verifiers fail to cover in one way.
type gap func(*view) []string

func unanchoredBy(anchors map[string][]string) gap {
	return func(v *view) []string { return v.unanchored(anchors) }
}

// uncovered returns the regions that have a gap for any tenant, and the same as status words them. Tenants that are held
// to some countries count only where those countries' listed verifiers would leave no gap: most shared regions are abroad.
func (v *view) uncovered(find gap) (regions map[string]bool, worded []string) {
	regions, worded = map[string]bool{}, find(v)
	for _, name := range worded {
		regions[name] = true
	}
	whole := *v
	whole.serving = v.listed
	for _, held := range v.heldTenants() {
		lost := newly(find(held.view(&whole, nil)), find(held.view(v, nil)))
		worded = held.add(worded, lost)
		for _, name := range lost {
			regions[name] = true
		}
	}
	return regions, worded
}

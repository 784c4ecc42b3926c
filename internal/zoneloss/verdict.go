package zoneloss

// Report is what one router says now. Both are names of zones.
type Report struct {
	From string
	// Silent is empty if it hears them all, or has not been heard from itself.
	Silent string
}

// Verdict reports whether a zone is lost: half of the routers in each other zone say so. One
// router's bad network therefore decides nothing, and one that is starved holds nothing up.
// Whoever acts on it must miss the zone too.
func Verdict(zone string, reports []Report) bool {
	margins := map[string]int{}
	for _, r := range reports {
		switch {
		case r.From == zone:
		case r.Silent == zone:
			margins[r.From]++
		default:
			margins[r.From]--
		}
	}
	for _, margin := range margins {
		if margin < 0 {
			return false
		}
	}
	return len(margins) > 0
}

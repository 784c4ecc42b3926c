package cpu

import (
	"os"
	"strconv"
)

// StolenVariable names a file with the share of this process's cores that a local cluster's thief now takes.
// That then counts as a hypervisor's doing. It gains nothing, and only the benchmark of journal/decisions/uneven.md sets it.
const StolenVariable = "ZONEPROOF_STOLEN_FILE"

var stolenFile = os.Getenv(StolenVariable)

// thiefsShare is zero if there is no thief.
func thiefsShare() float64 {
	if stolenFile == "" {
		return 0
	}
	text, _ := os.ReadFile(stolenFile)
	share, _ := strconv.ParseFloat(string(text), 64)
	return share
}

// besideThief is what Linux would count if a hypervisor withheld that share: time is stolen only while a core has work.
func (u Usage) besideThief(share float64) Usage {
	if !(share > 0 && share < 1) {
		return u
	}
	work := max(u.Busy-u.Stolen-share*u.Cores, u.Own)
	u.Busy = min(work/(1-share)+u.Stolen, u.Cores)
	u.Stolen = max(u.Busy-work, 0)
	return u
}

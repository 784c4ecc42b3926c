package vouch

import (
	"time"

	"zoneproof/internal/election"
)

// A vouch's id is a date. The stream's positions and the catalog's versions that follow it are counted from the second of its record,
// and must be above those of an earlier vouch, even if that one's record is lost and the clock has gone back.

// recordDelay is more than it takes to record a vouch.
const recordDelay = time.Minute

// Date is that of a new vouch, given the last that anybody knows of.
func Date(now time.Time, last election.VouchID) time.Time {
	if known := time.UnixMicro(int64(last)); !now.After(known) {
		return known.Add(recordDelay)
	}
	return now
}

// recordDate is never before the vouch's own.
func (w Winner) recordDate(now time.Time) time.Time {
	return time.UnixMicro(max(now.UnixMicro(), int64(w.Vouch)))
}

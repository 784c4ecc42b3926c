package pulse

import "os"

// SteadyVariable names a file that turns Steady on. A busy machine then causes no failover that a test didn't ask for. It
// is off since a real failure would go unnoticed too. Only a local cluster sets it, for tests of other things than faults.
// Its gain was not measured, and it has no journal entry.
const SteadyVariable = "ZONEPROOF_STEADY_FILE"

var steadyFile = os.Getenv(SteadyVariable)

// Steady says that a test vouches for every process and link just now, by keeping that file in place.
// Silence and slowness then come from its busy machine, and are no reason to act. Ask it last, since
// it may read the disk.
func Steady() bool {
	if steadyFile == "" {
		return false
	}
	_, err := os.Stat(steadyFile)
	return err == nil
}

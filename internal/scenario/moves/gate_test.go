package moves

import "os"

func init() { _ = os.Setenv("ZONEPROOF_UNFINISHED_MOVES", "1") }

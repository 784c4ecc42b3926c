package capture_test

import "testing"

func TestKeysBecomeExactOnceEverySeatIsUpgraded(t *testing.T) {
	s := startShard(t, nil)
	s.await(s.Primary(0).Name, "SELECT exact_keys FROM zoneproof.decoders", "t")
	s.onPrimary("UPDATE zoneproof.decoders SET exact_keys = false") // as a migration leaves it
	s.write(1)
	s.Start(s.Kill("primary:0")...)
	s.WaitWhole()
	s.await(s.Primary(0).Name, "SELECT exact_keys FROM zoneproof.decoders", "t")
}

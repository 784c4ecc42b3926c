package waits

import (
	"fmt"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/knownbug"
)

// No router can read which setting this function changes.
func testVeiledExitOnError(s stage) {
	s.owner.must(`CREATE FUNCTION leave() RETURNS int LANGUAGE plpgsql AS $$ BEGIN
		EXECUTE 'SELECT set_config(' || quote_literal('exit_' || 'on_error') || ', true::text, true)'; RETURN 1 / 0; END $$`)
	defer s.owner.must("DROP FUNCTION leave")
	var wrong error
	if got := <-s.connect().start("SELECT leave()"); got != "22012" && got != "0A000" {
		require.Equal(s, "40001", got)
		wrong = fmt.Errorf("a division by zero gave %s", got)
	}
	knownbug.Expect(s.T, "bug-veiled-exit-on-error", wrong)
}

package move_test

import (
	"strings"

	"github.com/stretchr/testify/require"
)

func (s site) lateRewind() {
	for _, rewind := range []string{"TRUNCATE jobs RESTART IDENTITY", "DELETE FROM jobs; SELECT setval('jobs_id_seq', 1, false)"} {
		s.shard("orders", "k int, n bigserial")
		s.do("CREATE TABLE jobs (id serial); INSERT INTO jobs VALUES (DEFAULT), (DEFAULT)",
			"CREATE FUNCTION clear() RETURNS void LANGUAGE sql AS $$"+rewind+"$$")
		var cleared <-chan error
		dump, err := s.dump(true, func(line string) {
			if strings.HasPrefix(line, "public.jobs") {
				cleared = s.later("SELECT clear()")
			}
		})
		require.NoError(s, err)
		require.NoError(s, <-cleared)
		require.Contains(s, dump, "FROM stdin;\n1\n2\n")
		require.Contains(s, dump, "setval('public.jobs_id_seq', 2, true)", rewind)
		s.empty()
	}
}

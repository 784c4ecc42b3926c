package move_test

import (
	"io"
	"strings"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/move"
)

const endOfDump = "\n-- PostgreSQL database dump complete\n"

func (s site) ownTransactions() {
	const (
		replace = "DROP TABLE public.orders;\nCREATE TABLE public.orders (k serial);\n"
		whole   = "BEGIN;\n" + replace + "COMMIT;\nBEGIN;\nCOPY public.orders (k) FROM stdin;\n7\n\\.\nCOMMIT;"
	)
	s.do("CREATE TABLE orders (k serial); INSERT INTO orders VALUES (DEFAULT)")
	for _, c := range []struct{ script, complaint string }{
		{whole, ""},
		{replace + "END AND CHAIN;", ""},
		{"SELECT setval('orders_k_seq', 50);", ""},
		{"SET lock_timeout = 0; SELECT pg_catalog.setval('orders_k_seq', 50);", ""},
		{"ROLLBACK;\n" + replace, "line 1 controls a transaction"},
		{replace + "SELECT 1; COMMIT;", "line 3 controls a transaction"},
		{replace + "COMMIT; -- done\nSELECT 1;", "line 3 controls a transaction"},
	} {
		err := move.Load{URL: s.url, Dump: strings.NewReader(c.script + endOfDump), Progress: io.Discard}.Check(s.Context())
		require.Equal(s, "1", s.value("SELECT k::text FROM orders"), c.script)
		require.Equal(s, "1", s.value("SELECT last_value::text FROM orders_k_seq"), c.script)
		if c.complaint == "" {
			require.NoError(s, err, c.script)
		} else {
			require.ErrorContains(s, err, c.complaint)
		}
	}
	require.NoError(s, s.load(whole+endOfDump))
	require.Equal(s, "7", s.value("SELECT k::text FROM orders"))
}

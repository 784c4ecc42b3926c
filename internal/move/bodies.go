package move

import (
	"context"
	"strings"
)

// pg_dump prints the parameters in a SQL-standard body by names that may read back as columns.

// bodiesSQL gives, for each routine that is at risk, how its statement begins, how that ends, and how it should.
const bodiesSQL = `
	SELECT format('CREATE %s %s.%I(%s)', CASE WHEN prokind = 'p' THEN 'PROCEDURE' ELSE 'FUNCTION' END, pronamespace::regnamespace, proname,
		pg_get_function_arguments(oid)), printed || ';', zoneproof.dumped_body(oid) || ';'
	FROM pg_proc, pg_get_function_sqlbody(oid) AS printed
	WHERE oid >= 16384 AND regexp_count(zoneproof.dumped_body(oid), '[$]') > regexp_count(printed, '[$]')`

func (w *dumper) listBodies(ctx context.Context) error {
	w.bodies = nil
	known, err := w.rows(ctx, "SELECT FROM pg_proc WHERE proname = 'dumped_body' AND pronamespace = 'zoneproof'::regnamespace")
	if w.upgraded = len(known) > 0; w.upgraded { // releases before 0.3.1 lack it
		w.bodies, err = w.rows(ctx, bodiesSQL)
	}
	return err
}

func (w *dumper) withRightBody(sql string) string {
	for _, body := range w.bodies {
		if head, found := strings.CutSuffix(sql, body[1]); found && strings.HasPrefix(head, body[0]) {
			return head + body[2]
		}
	}
	return sql
}

package follow

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	"zoneproof/internal/chans"
)

// The stream has the output of an xml value, which leaves out its declaration and a line break. So a new row that holds
// xml is read from the source, where it has the same output. If it is no longer there, a later change will replace it.

// originals has rows of the source as they are stored, by the digest of their output.
type originals map[string][]row

// endingSQL gives a row until some transactions show. The stream has a commit before that, as while it waits for a standby.
const endingSQL = `SELECT 1 FROM pg_locks WHERE locktype = 'transactionid' AND mode = 'ExclusiveLock' AND transactionid::text = ANY (string_to_array('%s', ' '))`

// originals finds those of a table's new rows.
func (p *applier) originals(ctx context.Context, e *edits) (found originals, err error) {
	if p.upTo != nil {
		err = p.upTo.reading(ctx, e.table, func() (err error) {
			found, err = p.upTo.originals(ctx, e)
			return err
		})
		return found, err
	}
	// The command's own session must not end with a context, since it may have to reopen the source.
	if p.reader.Conn == nil {
		if p.reader, err = connectSource(ctx, p.Source); err != nil {
			return nil, err
		}
	}
	for {
		switch ending, err := p.reader.text(ctx, fmt.Sprintf(endingSQL, strings.Trim(fmt.Sprint(p.xids), "[]"))); {
		case err != nil:
			return nil, err
		case ending == "":
			return p.reader.originals(ctx, e)
		case !chans.Sleep(ctx, gathering):
			return nil, ctx.Err()
		}
	}
}

func (s source) originals(ctx context.Context, e *edits) (originals, error) {
	keys, condition, arrays := e.byKey(e.added)
	if condition = "EXISTS (SELECT FROM " + keys + " WHERE " + condition + ")"; len(e.Key) == 0 {
		condition, arrays = e.byDigest(e.added)
	}
	sql := fmt.Sprintf("SELECT %s, %s FROM %s AS t WHERE %s", e.digest(), wholeList(e.Columns), e.only(), condition)
	// A snapshot's session is a walsender, which has no other protocol. The rows have the error.
	rows, _ := s.Query(ctx, sql, slices.Insert(arrays, 0, any(pgx.QueryExecModeSimpleProtocol))...)
	defer rows.Close()
	found := originals{}
	for rows.Next() {
		r := newRow(rows.RawValues())
		found[*r[0]] = append(found[*r[0]], r[1:])
	}
	return found, rows.Err()
}

// standIn gives a row whose output is that of the stream, by which the later change may look for it.
func (t *table) standIn(r row) row {
	r = slices.Clone(r)
	for i, c := range t.Columns {
		if c.isXML && r[i] != nil && strings.HasPrefix(*r[i], "\n") {
			r[i] = new("\n" + *r[i])
		}
	}
	return r
}

package sim

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/wire"
)

const (
	appendSQL = "UPDATE t SET list = list || %d WHERE k = %d"
	readSQL   = "SELECT k, list FROM t WHERE k IN ("
)

var numbers = regexp.MustCompile(`\d+`)

func numbersIn(text string) (all []int) {
	for _, digits := range numbers.FindAllString(text, -1) {
		n, _ := strconv.Atoi(digits) // it matched
		all = append(all, n)
	}
	return all
}

// result is a statement's. All its columns are text.
type result struct {
	columns []string
	rows    [][][]byte
	tag     string
}

// step reports whether it ran. A portal has its snapshot once it is bound.
func (st *stream) step(step wire.Step, reply *wire.Reply) (ran bool) {
	say := func(m pgproto3.BackendMessage) { reply.Data, _ = m.Encode(reply.Data) } // all are small
	got, ran := st.portals[step.Portal], true
	if step.Op == wire.Query || step.Op == wire.Bind {
		got, ran = st.query(step.SQL)
	}
	if got.columns != nil && (step.Op == wire.Query || step.Op == wire.DescribePortal) {
		var description pgproto3.RowDescription
		for _, name := range got.columns {
			description.Fields = append(description.Fields, pgproto3.FieldDescription{Name: []byte(name), DataTypeOID: pgtype.TextOID})
		}
		say(&description)
	}
	switch step.Op {
	case wire.Bind:
		st.portals[step.Portal] = got
		say(&pgproto3.BindComplete{})
	case wire.ClosePortal:
		say(&pgproto3.CloseComplete{})
	case wire.Query, wire.Execute:
		for _, row := range got.rows {
			say(&pgproto3.DataRow{Values: row})
		}
		say(&pgproto3.CommandComplete{CommandTag: []byte(cmp.Or(got.tag, fmt.Sprint("SELECT ", len(got.rows))))})
	}
	return ran
}

func (st *stream) query(sql string) (got result, ran bool) {
	w := st.shard.world
	var change write
	switch _, err := fmt.Sscanf(sql, appendSQL, &change.number, &change.key); {
	case err == nil:
		if !st.lock(st.ctx, change.key) {
			return got, false
		}
		st.writes = append(st.writes, change)
		got.tag = "UPDATE 1"
	case strings.HasPrefix(sql, readSQL):
		rows, keys := st.snapshot(), slices.DeleteFunc(numbersIn(sql), func(key int) bool { return w.shardOf(key) != st.shard.index })
		w.tracef("shard %d: a snapshot of %v", st.shard.index, keys)
		got.columns = []string{"k", "list"}
		for _, key := range keys {
			got.rows = append(got.rows, [][]byte{fmt.Append(nil, key), fmt.Append(nil, rows[key])})
		}
	case sql == "SHOW server_version":
		got.columns, got.rows = []string{"server_version"}, [][][]byte{{[]byte("18")}}
	case sql == "SHOW role": // which confirms a login that came while no primary served
		got.columns, got.rows = []string{"role"}, [][][]byte{{[]byte("none")}}
	default:
		w.t.Errorf("the model lacks the statement %q", sql)
		return got, false
	}
	return got, true
}

package gather

import (
	"encoding/json"
	"strings"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/txn"
	"zoneproof/internal/wire"
)

// lastValuesSQL ends with a list of names. It gives no value of a sequence that the session may not read.
const lastValuesSQL = `SELECT zoneproof.relation_key(c.oid), pg_catalog.pg_sequence_last_value(c.oid)
	FROM pg_catalog.pg_class c JOIN pg_catalog.pg_namespace n ON n.oid = c.relnamespace WHERE (n.nspname, c.relname) IN `

// lastValues gathers each shard's last value of the interleaved sequences.
func lastValues(s *executor.Env) ([]byte, error) {
	var names []string
	for _, r := range s.Catalog().Relations {
		if r.Stride != 0 {
			names = append(names, "("+pgsql.Literal(r.Schema)+", "+pgsql.Literal(r.Name)+")")
		}
	}
	if names == nil {
		return []byte("{}"), nil
	}
	step, values := wire.Step{SQL: lastValuesSQL + "(VALUES " + strings.Join(names, ", ") + ")"}, map[string][]json.Number{}
	for shard := range s.View.Map().Shards() {
		output, err := s.Co.Ask(txn.Question{Step: step, Shard: shard, Exactly: true})
		if err != nil {
			return nil, err
		}
		for _, row := range output.Rows() {
			if key := string(row[0]); row[1] != nil {
				values[key] = append(values[key], json.Number(row[1]))
			}
		}
	}
	return json.Marshal(values)
}

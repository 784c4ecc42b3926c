package schema

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"strconv"
	"sync"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/owners"
	"zoneproof/internal/wire"
)

// movedFormat takes the place of Format at a shard's first step, since no earlier release could run it then.
const movedFormat = 2

// ReadMap returns the map of owners as the shard knows it. It works on a standby too.
func ReadMap(ctx context.Context, conn *pgconn.PgConn) (*owners.Map, error) {
	var holdings []owners.Holding
	row, err := queryRow(ctx, conn, "SELECT zoneproof.read_map()")
	if err == nil {
		err = json.Unmarshal(row[0], &holdings)
	}
	if err != nil {
		return nil, fmt.Errorf("read the map of owners: %w", err)
	}
	return owners.New(holdings)
}

// keptSteps is how many steps a router may lack before all its requests are refused.
const keptSteps = 256

// ReadHistory returns the shard's. That is the known one, which may be nil, if the tenure is still the same.
func ReadHistory(ctx context.Context, conn *pgconn.PgConn, known *owners.History) (*owners.History, error) {
	row, err := queryRow(ctx, conn, "SELECT tenure, shard, (SELECT bool_or(waits) FROM zoneproof.map_doubts) FROM zoneproof.holdings WHERE shard = zoneproof.this_shard()")
	if err != nil {
		return nil, fmt.Errorf("read the shard's tenure: %w", err)
	}
	history := &owners.History{Doubted: row[2] != nil, Waits: string(row[2]) == "t"}
	if known != nil && string(row[0]) == fmt.Sprint(known.Tenure()) && known.Doubted == history.Doubted && known.Waits == history.Waits {
		return known, nil
	}
	if history.Map, err = ReadMap(ctx, conn); err != nil {
		return nil, err
	}
	history.Shard, _ = strconv.Atoi(string(row[1])) // it is an integer
	row, err = queryRow(ctx, conn, `SELECT json_build_object('Since', min(former), 'Steps',
			json_agg(json_build_object('Slice', json_build_object('First', first, 'Last', last), 'From', source, 'To', target, 'Tenure', tenure)))
		FROM (SELECT * FROM zoneproof.tenures WHERE tenure <= $1 ORDER BY tenure DESC LIMIT $2) AS latest`, fmt.Sprint(history.Tenure()), strconv.Itoa(keptSteps))
	if err != nil {
		return nil, fmt.Errorf("read the shard's steps: %w", err)
	}
	return history, json.Unmarshal(row[0], history)
}

// LearnMap adds what a map knows of the other shards.
func LearnMap(ctx context.Context, conn *pgconn.PgConn, holdings []owners.Holding) error {
	known, _ := json.Marshal(holdings) // numbers always encode
	_, err := query(ctx, conn, "SELECT zoneproof.learn_map($1)", string(known))
	return err
}

// DoubtMap follows a vouch. A shard that is not yet migrated has had no step.
// Complete says that the WAL has all that every seat once had, and so the start of any lost step that gave rows away.
func DoubtMap(ctx context.Context, conn *pgconn.PgConn, complete bool) error {
	_, err := query(ctx, conn, fmt.Sprintf(`DO $$ BEGIN
		INSERT INTO zoneproof.map_doubts SELECT NOT %t OR last_value > zoneproof.own_tenure() FROM zoneproof.tenure_bound;
		EXCEPTION WHEN undefined_table THEN NULL; END $$`, complete))
	return err
}

// TrustMap answers the call of that name.
func TrustMap(ctx context.Context, conn *pgconn.PgConn) error {
	_, err := query(ctx, conn, "SELECT zoneproof.trust_map()")
	return err
}

// ExpectSteps answers the call of that name.
func ExpectSteps(ctx context.Context, conn *pgconn.PgConn) error {
	_, err := query(ctx, conn, "INSERT INTO zoneproof.steps_expected SELECT clock_timestamp() WHERE NOT EXISTS (TABLE zoneproof.steps_expected)")
	return err
}

// ReadOwnMap answers the call ReadMap.
func ReadOwnMap(ctx context.Context, conn *pgconn.PgConn, call wire.ReadMap) (*wire.OwnMap, error) {
	if _, err := query(ctx, conn, "SELECT zoneproof.await_steps() WHERE NOT $1::boolean", strconv.FormatBool(call.AtOnce)); err != nil {
		return nil, err
	}
	history, err := ReadHistory(ctx, conn, nil)
	if err != nil {
		return nil, err
	}
	row, err := queryRow(ctx, conn, "SELECT CASE WHEN zoneproof.has_joined() THEN count(*) ELSE cardinality(zoneproof.range_starts()) END FROM zoneproof.holdings")
	if err != nil {
		return nil, err
	}
	joined, _ := strconv.Atoi(string(row[0])) // it is an integer
	eras, err := ReadEras(ctx, conn)
	if err != nil {
		return nil, err
	}
	expected, err := query(ctx, conn, "TABLE zoneproof.steps_expected")
	founder := !history.Map.Moved() && len(history.Map.Ranges(history.Shard)) > 0
	unvouched := len(eras) == 0 || eras.AreApart(history.Shard) // on a founder, only a vouch or a restore begins another
	return &wire.OwnMap{Holdings: history.Map.Holdings(), Doubted: history.Doubted, Joined: joined, Stepless: founder && unvouched && len(expected) == 0}, err
}

// ListGiven answers the call of that name. It works on a standby too.
func ListGiven(ctx context.Context, conn *pgconn.PgConn, call *wire.ListGiven) (given *wire.Given, _ error) {
	row, err := queryRow(ctx, conn, `SELECT json_build_object('Tenure', zoneproof.own_tenure(),
			'Hashes', json_agg(json_build_object('First', lower(given), 'Last', upper(given) - 1)))
		FROM unnest((SELECT range_agg(numrange(first, last + 1)) FROM zoneproof.tenures WHERE target = $1 AND tenure > $2)) AS given`,
		strconv.Itoa(call.To), fmt.Sprint(call.After))
	if err == nil {
		err = json.Unmarshal(row[0], &given)
	}
	return given, err
}

// withTenure has the text of each check that has been given a second value.
var withTenure sync.Map

// WithTenure gives a check a second value: a tenure no earlier than any that the transaction has seen.
func (c Call) WithTenure(known owners.Tenure) Call {
	sql, made := withTenure.Load(c.SQL)
	if !made {
		sql, _ = withTenure.LoadOrStore(c.SQL, fmt.Sprintf("%s, zoneproof.shown_tenure($%d)", c.SQL, len(c.Params)+1))
	}
	return Call{sql.(string), append(c.Params, binary.BigEndian.AppendUint64(nil, uint64(known)))}
}

// CutTenure takes that value off the end of a check's row, which begins at its first value.
func CutTenure(values []byte) (first []byte, _ owners.Tenure, found bool) {
	const boolBytes, lengthBytes, tenureBytes = 1, 4, 8
	if len(values) != boolBytes+lengthBytes+tenureBytes {
		return values, 0, false
	}
	return values[:boolBytes], owners.Tenure(binary.BigEndian.Uint64(values[boolBytes+lengthBytes:])), true
}

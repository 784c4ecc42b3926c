package transfer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wire"
)

// This file keeps what steps have sent, and repeat.go uses it. journal/decisions/consignments.md has the proof.

// maxConsignedBytes is well above what a source keeps for its own sake, so only backups that lag let it have this many.
const maxConsignedBytes = 2 << 30

var errConsigned = errors.New("the rows that it has given away are not yet in their shards' backups")

// consignment is that of a step under way.
type consignment struct {
	id            string
	pieces, bytes int
}

// shape is what a row's text depends on. A consignment's first piece lists those of its tables, and the others have its records.
type shape struct{ Name, Columns string }

// consign follows each call that a source's part has answered. The pieces commit by themselves, since the part's session is busy
// giving them. They count only with the row that the part commits.
func (p *part) consign(node Node, op wire.MoveOp, data []byte) (err error) {
	p.mu.Lock()
	defer p.mu.Unlock()
	switch kept := &p.giver.kept; {
	case p.life.Err() != nil:
		return context.Cause(p.life)
	case op == wire.HandOver:
		if err := requireRoomToConsign(node); err != nil {
			return err
		}
		if kept.id, err = p.value(p.life, "SELECT pg_current_xact_id()"); err != nil {
			return err
		}
		var shapes []shape
		for _, t := range p.tables {
			shapes = append(shapes, shape{t.Name, t.Columns})
		}
		listed, _ := json.Marshal(shapes) // strings always encode
		return kept.add(node, listed)
	case len(data) > 0:
		return kept.add(node, data)
	case p.stage == deleting:
		return p.write(p.life, fmt.Sprintf("INSERT INTO zoneproof.consignments SELECT zoneproof.own_tenure(), %d, '%s', %d, %d, version FROM zoneproof.ddl", p.move.To, kept.id, kept.pieces, kept.bytes))
	}
	return nil
}

func (c *consignment) add(node Node, data []byte) error {
	c.pieces, c.bytes = c.pieces+1, c.bytes+len(data)
	_, err := askOwn(node, fmt.Sprintf("INSERT INTO zoneproof.consigned_pieces VALUES (%d, '%s', %d, $1)", node.Shard(), c.id, c.pieces-1), data)
	return err
}

// requireRoomToConsign first drops what earlier tries have left.
func requireRoomToConsign(node Node) error {
	if _, err := askOwn(node, "SELECT zoneproof.release_consignments('{}')"); err != nil {
		return err
	}
	var full bool
	if err := readOwn(node, &full, fmt.Sprintf("coalesce(sum(bytes), 0) > %d FROM zoneproof.consignments", int64(maxConsignedBytes))); err != nil || !full {
		return err
	}
	return errConsigned
}

func answerConsignments(node Node, call *wire.MoveCall) (answer wire.Moved, err error) {
	pieces := fmt.Sprintf("FROM zoneproof.consigned_pieces WHERE source = %d AND id = '%d'", call.Consignment.From, call.Consignment.ID)
	switch call.Op {
	case wire.ListConsignments:
		err = readOwn(node, &answer.Consignments, `coalesce(json_agg(json_build_object('ID', id::text::numeric, 'Pieces', pieces, 'Tenure', tenure, 'From', source, 'To', target,
			'Version', version, 'Slice', json_build_object('First', first, 'Last', last))), '[]') FROM zoneproof.consignments JOIN zoneproof.tenures USING (tenure, target)`)
	case wire.ReadPiece:
		answer.Data, err = askOwn(node, fmt.Sprintf("SELECT data %s AND number = %d", pieces, call.Piece))
		if err == nil && answer.Data == nil {
			err = errors.New("it no longer has those rows")
		}
	case wire.StagePiece:
		if call.Data != nil {
			_, err = askOwn(node, fmt.Sprintf("INSERT INTO zoneproof.consigned_pieces VALUES (%d, '%d', %d, $1) ON CONFLICT DO NOTHING",
				call.Consignment.From, call.Consignment.ID, call.Piece), call.Data)
		}
		if err == nil {
			err = readOwn(node, &answer.Piece, fmt.Sprintf("min(n) FROM generate_series(0, %d) AS n WHERE n NOT IN (SELECT number %s)", call.Consignment.Pieces, pieces))
		}
	case wire.AwaitBackups:
		if err = readOwn(node, &answer.Tenure, "zoneproof.own_tenure()"); err == nil {
			err = node.AwaitBackups()
		}
	default:
		backedUp, _ := json.Marshal(call.BackedUp) // numbers always encode
		err = readOwn(node, &answer.Kept, fmt.Sprintf("zoneproof.release_consignments('%s')", backedUp))
	}
	return answer, err
}

// askOwn runs a statement by itself, and returns its first value, if any. That and its arguments are binary.
func askOwn(node Store, sql string, args ...[]byte) (value []byte, err error) {
	_, err = node.Own(func(ctx context.Context, conn *pgconn.PgConn) ([]string, error) {
		result := conn.ExecParams(ctx, sql, args, nil, []int16{1}, []int16{1}).Read()
		if len(result.Rows) > 0 {
			value = result.Rows[0][0]
		}
		return nil, result.Err
	})
	return value, err
}

// readOwn takes what follows SELECT in a query for one value.
func readOwn(node Store, into any, selected string) error {
	text, err := askOwn(node, "SELECT to_json((SELECT "+selected+"))")
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
}

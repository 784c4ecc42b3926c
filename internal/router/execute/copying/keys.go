package copying

import (
	"fmt"
	"strconv"

	"github.com/jackc/pgx/v5/pgtype"

	"zoneproof/internal/pgsql"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/merge"
	"zoneproof/internal/router/pgmsg"
)

// A COPY asks for twice as many keys each time, so that it wastes few and waits seldom.
const (
	firstKeyBatch = 4
	maxKeyBatch   = 8192
)

// keySupply computes the default of a key that a COPY leaves out.
type keySupply struct {
	*copyIn
	sql   string
	batch int
	keys  [][]byte
}

func (c *copyIn) generateKeys() (err error) {
	spec := c.plan.Copy()
	if spec.KeyDefaults == nil || len(c.dealer.Hands) <= 1 {
		return nil
	}
	schema := spec.Table.Schema
	if len(spec.KeyDefaults) > 1 {
		if schema, err = c.s.SchemaOf(c.s.Scope(), pgsql.Identifier(spec.Table.Name)); err != nil {
			return err
		}
	}
	if err := c.checkKeyFits(); err != nil {
		return err
	}
	supply := &keySupply{copyIn: c, batch: firstKeyBatch}
	c.bind.SQL, supply.sql = spec.WithKey(c.bind.SQL, schema)
	c.dealer.Generate(spec.Format, spec.Table.Key, supply.next)
	return nil
}

const hasModifierSQL = `SELECT atttypmod OPERATOR(pg_catalog.>=) 0 FROM pg_catalog.pg_attribute
	WHERE attrelid OPERATOR(pg_catalog.=) %s::pg_catalog.regclass AND attname OPERATOR(pg_catalog.=) %s`

// checkKeyFits refuses a COPY that would skip a row whose computed key is too long for its column.
func (c *copyIn) checkKeyFits() error {
	spec := c.plan.Copy()
	if !spec.SkipsErrors {
		return nil
	}
	sql := fmt.Sprintf(hasModifierSQL, pgsql.Literal(c.plan.Into.Sanitize()), pgsql.Literal(spec.Table.Key))
	limited, err := c.s.AskFact(c.s.Scope(), sql)
	if limited == "t" {
		return pgmsg.Unsupported("ON_ERROR ignore is not supported in a COPY that leaves out a key of limited length", "Include the key, or make it text.")
	}
	return err
}

func (k *keySupply) next() (key []byte, err error) {
	if len(k.keys) == 0 {
		if k.keys, err = k.ask(); err != nil {
			return nil, merge.Unplaced(err)
		}
		k.batch = min(2*k.batch, maxKeyBatch)
	}
	if key, k.keys = k.keys[0], k.keys[1:]; key == nil {
		return nil, k.atLine(pgmsg.NewError("23502", "null value in column %q violates not-null constraint", k.plan.Copy().Table.Key))
	}
	return key, nil
}

// ask must go outside the transaction once its parts are busy with the COPY.
func (k *keySupply) ask() ([][]byte, error) {
	k.noteDraw()
	var formats []int16
	if k.plan.Copy().Format.Binary {
		formats = []int16{pgtype.BinaryFormatCode}
	}
	s, values := k.s, pgmsg.BindValues([][]byte{[]byte(strconv.Itoa(k.batch))}, formats)
	switch q, err := s.Nested.PlanNested(executor.Query{SQL: k.sql, Values: values}); {
	case err != nil:
		return nil, err
	case len(k.shares) == 0 && (!s.RunsApart(q.Plan) || s.Co.MayHoldSequence(q.Plan)):
		return s.NestedValues(q.Query)
	case s.RunsApart(q.Plan):
		return s.AskApart(q)
	case !s.Tx.DDL():
		return nil, pgmsg.Unsupported("a COPY of over 1 MiB that leaves out the key is not supported if its default depends on the transaction", "Include the key.")
	}
	return nil, pgmsg.Unsupported("a COPY of over 1 MiB that leaves out the key is not supported in a transaction that has changed the schema",
		"Commit the change first, or include the key.")
}

package transfer

import (
	"context"
	"fmt"

	"zoneproof/internal/owners"
	"zoneproof/internal/pgsql"
	"zoneproof/internal/wire"
)

// displaced has the numbers of the rows that a repeated step has set aside. The shard has lost the writes that had freed their unique values.
type displaced struct {
	tenure  owners.Tenure
	numbers map[uint32]bool
}

// store is insert, but in a repeated step it sets aside the rows whose unique values are taken. It finds those by halving.
func (t *taker) store(ctx context.Context, into *table, rows []record, needed *[]wire.Entry) error {
	const uniqueViolation = "23505"
	if t.displaced == nil {
		return t.insert(ctx, into, rows, needed)
	}
	if err := t.unforce(ctx, into.OwnerOID); err != nil { // first, so that no rollback undoes it
		return err
	}
	if err := t.write(ctx, "SAVEPOINT store"); err != nil {
		return err
	}
	if err := t.insert(ctx, into, rows, needed); err == nil {
		return t.conn.Exec(ctx, "RELEASE store").Close()
	} else if pgsql.State(err) != uniqueViolation || into.Key == "" {
		return err
	}
	if err := t.recount(ctx, "ROLLBACK TO store; RELEASE store"); err != nil {
		return err
	}
	if len(rows) == 1 {
		return t.setAside(ctx, into, rows[0])
	}
	if err := t.store(ctx, into, rows[:len(rows)/2], needed); err != nil {
		return err
	}
	return t.store(ctx, into, rows[len(rows)/2:], needed)
}

func (t *taker) setAside(ctx context.Context, of *table, r record) error {
	number := uint32(len(t.places))
	t.places, t.displaced.numbers[number] = append(t.places, [6]byte{}), true // no row has that place
	t.counted.others++
	_, err := column(ctx, t.conn, fmt.Sprintf("INSERT INTO zoneproof.displaced_rows VALUES (%d, %d, $1, $2)", t.displaced.tenure, number), []byte(of.Name), r.line)
	return err
}

// retractDisplaced drops those that the source had changed or deleted by the end of the step.
func (t *taker) retractDisplaced(ctx context.Context, rows []record) error {
	for _, r := range rows {
		if t.displaced == nil || !t.displaced.numbers[r.retracted] {
			continue
		}
		t.counted.others++
		if _, err := column(ctx, t.conn, fmt.Sprintf("DELETE FROM zoneproof.displaced_rows WHERE tenure = %d AND number = %d", t.displaced.tenure, r.retracted)); err != nil {
			return err
		}
	}
	return nil
}

package capture

import (
	"context"
	"errors"
	"fmt"
	"io"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/changes/decode"
	"zoneproof/internal/owners"
	"zoneproof/internal/wal"
)

var errUnaware = fmt.Errorf("%w: rows have moved between shards; a consumer that allows for that calls zoneproof.changes(shard, after, 'moves')", changes.ErrRefused)

// beforeAnyStep sends blocks to a consumer that doesn't know of moves, which would delete moved rows and never find them.
func beforeAnyStep(send sender) sender {
	return func(block changes.Block, rest *io.SectionReader) error {
		start := block.Body()
		if rest != nil {
			start = make([]byte, changes.MaxHeadBytes)
			if _, err := rest.ReadAt(start, 0); err != nil {
				return err
			}
		}
		if block.Tip().Tenure != 0 || changes.HeadOf(start).Moved != nil {
			return errUnaware
		}
		return send(block, rest)
	}
}

// RoomForStep says why a primary's stream needs moves to wait, if it does.
func (c *Capture) RoomForStep() error {
	switch t := c.term.Load(); {
	case t == nil || !t.fed.Load():
		return errors.New("the change stream is not taking new changes")
	case t.lags.Load():
		return errors.New("the change stream is catching up")
	}
	return c.log.RoomForStep()
}

func (t *term) tenureBefore(ctx context.Context, lsn wal.LSN) (tenure owners.Tenure, _ error) {
	err := t.session.use(ctx, func(conn *pgconn.PgConn) (err error) {
		tenure, err = decode.ReadTenure(ctx, conn, lsn)
		return err
	})
	return tenure, err
}

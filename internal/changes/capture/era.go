package capture

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/changes"
	"zoneproof/internal/disk"
	"zoneproof/internal/node/schema"
	"zoneproof/internal/wal"
)

const erasFormat = 1

var errNewEra = errors.New("this seat has just learnt of a vouch")

// erasDocument names the WAL that the log's lines are from. A log with no such file has no eras.
type erasDocument struct {
	Format int          `json:"format"`
	Eras   changes.Eras `json:"eras"`
	// Epoch is that of the log's last term, or an earlier one.
	Epoch wal.Epoch `json:"epoch"`
}

// erasPath is outside the log's folder, where earlier releases allow no other file.
func (c *Capture) erasPath() string { return c.Dir + "-eras.json" }

func (c *Capture) loadEras() error {
	var saved erasDocument
	if err := disk.ReadJSON(c.erasPath(), erasFormat, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; without that file and %s the node fetches the change log from a peer", err, c.Dir)
	}
	c.eras.Store(&saved.Eras)
	c.epoch.Store(uint32(saved.Epoch))
	return nil
}

// Logged says that all WAL of an epoch's leader is durable, as far as it starts below an LSN.
// A vouch can give an epoch's number again, so it also names the last era, by its base.
func (c *Capture) Logged() (durable wal.Position, era wal.LSN) {
	tip, _ := c.log.Tip()
	durable = wal.Position{Epoch: wal.Epoch(c.epoch.Load()), LSN: tip.Through.Commit + 1}
	return durable, c.eras.Load().LastBase()
}

// adoptEras comes before a term touches the log. A seat on duty has replayed the record of each era.
func (t *term) adoptEras(ctx context.Context) error {
	var eras changes.Eras
	err := t.session.use(ctx, func(conn *pgconn.PgConn) (err error) {
		eras, err = schema.ReadEras(ctx, conn)
		return err
	})
	was := *t.eras.Load()
	if err != nil {
		return err
	}
	if slices.Equal(eras, was) {
		if err := t.saveEras(eras); err != nil { // an earlier epoch is safe, and the log may serve from a full disk
			t.Log.Warn("cannot note the epoch of the change log", "err", err)
		}
		return nil
	}
	if tip, _ := t.log.Tip(); tip.Through.Commit >= eras.Shared(was) {
		t.Log.Warn("dropping the change log, since a vouch may have lost its last changes", "tip", tip.Through)
		// The slot follows the log, so it too may be at a record that is gone.
		s, err := t.inspect(ctx)
		if err == nil && s.confirmed > eras.Shared(was) {
			err = t.dropSlot(ctx)
		}
		if err != nil {
			return err
		}
		if err := errors.Join(t.log.Clear(), t.sync()); err != nil {
			return err
		}
	}
	return t.saveEras(eras)
}

func (t *term) saveEras(eras changes.Eras) error {
	epoch := t.duty.Status.Epoch
	err := disk.WriteJSON(t.erasPath(), erasDocument{Format: erasFormat, Eras: eras, Epoch: epoch})
	if err != nil {
		return err
	}
	if !slices.Equal(eras, *t.eras.Load()) {
		t.eras.Store(&eras)
	}
	t.epoch.Store(uint32(epoch))
	return nil
}

// sender takes the rest of a block from a reader, unless that is nil.
type sender func(block changes.Block, rest *io.SectionReader) error

// within sends blocks until the seat has other eras.
func (c *Capture) within(eras *changes.Eras, send sender) sender {
	return func(block changes.Block, rest *io.SectionReader) error {
		if c.eras.Load() != eras {
			return errNewEra
		}
		return send(block, rest)
	}
}

// showing sends blocks with their positions as consumers know them. It overwrites them.
func showing(eras *changes.Eras, send sender) sender {
	return func(block changes.Block, rest *io.SectionReader) error {
		tip := block.Tip()
		if tip.Through = eras.Show(tip.Through); tip == block.Tip() {
			return send(block, rest)
		}
		if rest == nil {
			eras.ShowLines(block.Body())
			return send(block.Seal(block.Kind(), tip), nil)
		}
		// A large block is large by its last line, so its start has every position.
		size := min(rest.Size(), changes.SmallBytes/2)
		block = append(slices.Clip(block), make([]byte, size)...)
		if _, err := io.ReadFull(rest, block.Body()); err != nil {
			return err
		}
		eras.ShowLines(block.Body())
		tail := func() *io.SectionReader { return io.NewSectionReader(rest, size, rest.Size()-size) }
		if err := block.SealWith(tip, tail()); err != nil {
			return err
		}
		return send(block, tail())
	}
}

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
)

const erasFormat = 1

// erasDocument names the WAL that the log's lines are from. A log with no such file has no eras.
type erasDocument struct {
	Format int          `json:"format"`
	Eras   changes.Eras `json:"eras"`
}

// erasPath is outside the log's folder, where earlier releases allow no other file.
func (c *Capture) erasPath() string { return c.Dir + "-eras.json" }

func (c *Capture) loadEras() error {
	var saved erasDocument
	if err := disk.ReadJSON(c.erasPath(), erasFormat, &saved); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%w; without that file and %s the node fetches the change log from a peer", err, c.Dir)
	}
	c.eras.Store(&saved.Eras)
	return nil
}

// adoptEras comes before a term touches the log. A seat on duty has replayed the record of each era.
func (t *term) adoptEras(ctx context.Context) error {
	var eras changes.Eras
	err := t.session.use(ctx, func(conn *pgconn.PgConn) (err error) {
		eras, err = schema.ReadEras(ctx, conn)
		return err
	})
	was := *t.eras.Load()
	if err != nil || slices.Equal(eras, was) {
		return err
	}
	if tip, _ := t.log.Tip(); tip.Through.Resume() > eras.Shared(was) {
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
	if err := disk.WriteJSON(t.erasPath(), erasDocument{Format: erasFormat, Eras: eras}); err != nil {
		return err
	}
	t.eras.Store(&eras)
	return nil
}

// sender takes the rest of a block from a reader, unless that is nil.
type sender func(block changes.Block, rest *io.SectionReader) error

// showing sends blocks with their positions as consumers know them, until the seat has other eras. It overwrites them.
func (c *Capture) showing(eras *changes.Eras, send sender) sender {
	return func(block changes.Block, rest *io.SectionReader) error {
		if c.eras.Load() != eras {
			return errors.New("this seat has just learnt of a vouch")
		}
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

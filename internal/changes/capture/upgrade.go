package capture

import (
	"context"

	"zoneproof/internal/chans"
)

// recordUpgrade has the tables' definitions tell of deferrable keys, once every seat
// would give the same lines for those (rule 14).
func (t *term) recordUpgrade(ctx context.Context) error {
	for v, changed := t.board.read(); !v.peers[0].HoldsRows || !v.peers[1].HoldsRows; v, changed = t.board.read() {
		if !chans.Await(ctx, changed) {
			return nil
		}
	}
	_, err := t.session.row(ctx, `DO $$ BEGIN
		UPDATE zoneproof.decoders SET hold_rows = true WHERE NOT hold_rows;
		IF FOUND THEN PERFORM zoneproof.record_definitions_now(); END IF;
	END $$`)
	if err == nil {
		<-ctx.Done()
	}
	return err
}

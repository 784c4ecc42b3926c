package capture

import (
	"context"
	"fmt"

	"zoneproof/internal/chans"
)

// exactKeys says whether both peers' decoders know of exact columns, if the view shows that.
func (v view) exactKeys() (exact, known bool) {
	exact = v.peers[0].ExactKeys && v.peers[1].ExactKeys
	return exact, exact || v.present(0) && !v.peers[0].ExactKeys || v.present(1) && !v.peers[1].ExactKeys
}

// followReleases lets columns become exact only while no seat runs a release that would give other lines for them (rule 14).
func (t *term) followReleases(ctx context.Context) error {
	for told, was := false, false; ; {
		v, changed := t.board.read()
		if exact, known := v.exactKeys(); v.own.Epoch != 0 && known && (!told || exact != was) {
			if _, err := t.session.row(ctx, fmt.Sprintf("UPDATE zoneproof.decoders SET exact_keys = %[1]t WHERE exact_keys <> %[1]t", exact)); err != nil {
				return err
			}
			told, was = true, exact
		}
		if !chans.Await(ctx, changed) {
			return nil
		}
	}
}

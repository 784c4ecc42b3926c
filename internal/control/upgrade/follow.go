package upgrade

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"zoneproof/internal/control/api"
)

const followInterval = 500 * time.Millisecond

// Follow prints an upgrade's progress until it is done, or returns why it halted.
// It waits for a control plane that is down, since the upgrade does.
func Follow(ctx context.Context, client *api.Client, state *State, w io.Writer) error {
	title, printed := state.Title(), ""
	fmt.Fprintln(w, title)
	line := state.Progress
	for state.Running() {
		if line != printed {
			fmt.Fprintf(w, "%s  %s\n", time.Now().Format(time.TimeOnly), line)
			printed = line
		}
		select {
		case <-ctx.Done():
			return errors.New("no longer watching, but the upgrade carries on: --status shows it, and --halt stops it")
		case <-time.After(followInterval):
		}
		var latest State
		switch err := client.Call(ctx, StatusCommand, nil, &latest); {
		case err == nil && latest.Title() != title:
			return fmt.Errorf("another command has taken its place: %s", latest.Title())
		case err == nil:
			state, line = &latest, latest.Progress
		case err.Error() == errNone.Error():
			return errors.New("the metadata store has lost the upgrade: give the command again, and it carries on from where the fleet is")
		default:
			line = "the control plane is unavailable: serving is unaffected, and the upgrade carries on when it returns"
		}
	}
	if state.Stage == Halted {
		return fmt.Errorf("halted: %s\nGive the same command to try again, or go back with --rollback", state.Progress)
	}
	fmt.Fprintf(w, "%s  done: %s\n", time.Now().Format(time.TimeOnly), state.Progress)
	return nil
}

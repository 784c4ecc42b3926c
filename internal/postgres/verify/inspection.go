package verify

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"zoneproof/internal/postgres/datadir"
	"zoneproof/internal/postgres/relfile"
	"zoneproof/internal/wal"
)

// Inspection is the search of a crashed primary's data for changes that its log has lost. A standby's pg_control
// says how much WAL its pages need, but nothing says that of a primary's. PostgreSQL must not start until it has ended.
type Inspection struct {
	verifier *Verifier
	control  datadir.Control
	crash
	files []relfile.File
	// damaged says that the disk is known to have lost WAL.
	damaged    bool
	handedOver bool
	// deferred says that the data is doubted only until the end, and that its log may grow meanwhile.
	deferred bool
	ended    bool
}

// crash is what a longer log would no longer show.
type crash struct {
	End wal.Position `json:"end"`
	// Ragged says that a reboot has left more after End than the start of a record.
	Ragged bool `json:"ragged"`
}

// planInspection gives nil if the data needs none.
func (v *Verifier) planInspection(control datadir.Control, known, end wal.Position, stopped *Stopped) (*Inspection, error) {
	fallen, rebooted := end.Before(known), known == wal.Position{}
	inspected := stopped.Inspected != wal.Position{} && !end.Before(stopped.Inspected) && !fallen
	if !control.CrashedAsPrimary || v.data.HasBackupLabel() || inspected {
		return nil, nil
	}
	tail, err := wal.Dir(v.data.WALDir()).Tail(end)
	if err != nil {
		return nil, err
	}
	in := &Inspection{verifier: v, control: control, handedOver: stopped.HandedOver, crash: crash{End: end, Ragged: rebooted && tail != wal.Clean}}
	// A power cut can leave any tail, and a kill a ragged one. A survey after a power cut leaves a doubt and a mark.
	in.damaged = fallen || tail == wal.Holed && !rebooted && !v.data.Doubted()
	var since time.Time
	var earlier crash
	if json.Unmarshal(v.data.PendingDoubt(), &earlier) == nil && !end.Before(earlier.End) {
		in.crash, in.deferred = earlier, true
	} else if !fallen && !rebooted && tail != wal.Holed {
		since = stopped.LoggedBy
		// A new process knows only that the log has all from before the last checkpoint. The file's time shows whether PostgreSQL's clock was ahead.
		if file, err := os.Stat(v.data.Path(datadir.ControlFile)); err == nil && since.IsZero() && control.Began.Before(file.ModTime()) && file.ModTime().Before(time.Now()) {
			since = control.Began
		}
	}
	in.files, err = v.filesWritten(since)
	return in, err
}

// IsWorthDeferring says that it and the replay will take long, and that nothing it finds can cost the seat its position.
func (in *Inspection) IsWorthDeferring() bool {
	const long, replayCost = 256 << 20, 4
	data := in.verifier.data
	if in.damaged || data.Doubted() && !in.deferred {
		return false
	}
	var bytes int64
	if !in.handedOver {
		bytes = replayCost * int64(in.End.LSN-in.control.Redo)
	}
	for _, file := range in.files {
		if info, err := os.Stat(data.Path(file.Path)); err == nil {
			bytes += info.Size()
		}
	}
	return bytes >= long
}

// Defer lets the log grow before Run has ended. After another crash the next inspection takes over.
func (in *Inspection) Defer() error {
	if in.deferred || in.ended {
		return nil
	}
	note, err := json.Marshal(in.crash)
	if err == nil {
		err = in.verifier.data.DoubtPending(note)
	}
	in.deferred = err == nil
	return err
}

// Run leaves the data doubted if it finds cause, or fails with ErrUnusable if it finds proof.
func (in *Inspection) Run(ctx context.Context) error {
	if in.ended {
		return nil
	}
	err := in.search(ctx)
	if relfile.IsMisread(err) { // its log still counts
		err = in.verifier.data.Doubt()
	}
	in.ended = err == nil
	return err
}

func (in *Inspection) search(ctx context.Context) error {
	v, readers := in.verifier, 8 // one alone leaves a fast disk mostly idle, and the shard may be waiting
	if in.deferred {
		readers = 2 // the shard's commits wait for this disk
	}
	ahead, misread, err := v.findAhead(ctx, in.End.LSN, in.files, readers)
	if err != nil {
		return err
	}
	if in.damaged && len(ahead) > 0 {
		if err := errors.Join(v.data.Doubt(), v.quarantine.AddData(datadir.Live)); err != nil {
			return err
		}
		return fmt.Errorf("%w: its WAL is damaged at %s, and %s has changes from beyond that", ErrUnusable, in.End, ahead[0].Path)
	}
	unreserved, unread := v.unreserved(ctx, in.control, in.End, in.files)
	if ctx.Err() != nil {
		return ctx.Err()
	} else if unread != nil {
		unreserved = nil
	}
	old, unsure, err := v.quarantineNewFiles(slices.Concat(ahead, unreserved))
	if err != nil {
		return err
	}
	ahead = slices.DeleteFunc(ahead, func(file relfile.File) bool { return !slices.Contains(old, file) })
	// A commit that the log has lost leaves only hints, so there may be cause for doubt with no page ahead.
	switch ahead = append(ahead, misread...); {
	case len(ahead) > 0 || in.damaged || unsure || unread != nil || in.Ragged:
		return errors.Join(v.noteAhead(ahead), v.data.Doubt())
	case in.deferred:
		return v.data.DropDoubt()
	}
	return nil
}

package postgres

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/wal"
)

// Every epoch from the second to the data's own has a history file, since
// PostgreSQL looks for the newest by counting up, and a walreceiver asks its
// primary for each in turn. That of an epoch that left no record is empty.

func historyFile(epoch wal.Epoch) string {
	return fmt.Sprintf("%s/%08X.history", walDir, uint32(epoch))
}

// fillHistories makes the missing history files from first up to, but not
// including, end. They need no sync: each Start makes them again.
func (i *Instance) fillHistories(first, end wal.Epoch) error {
	for epoch := first; epoch < end; epoch++ {
		if !i.exists(historyFile(epoch)) {
			if err := i.ws.WriteFile(historyFile(epoch), ""); err != nil {
				return err
			}
		}
	}
	return nil
}

func (i *Instance) history(epoch wal.Epoch) (wal.History, error) {
	text, err := os.ReadFile(i.ws.Path(historyFile(epoch)))
	if err != nil {
		return nil, err
	}
	return parseHistory(string(text))
}

func parseHistory(text string) (wal.History, error) {
	var history wal.History
	for line := range strings.Lines(text) {
		fields := strings.Fields(line)
		if len(fields) == 0 || strings.HasPrefix(fields[0], "#") {
			continue
		}
		if len(fields) < 2 {
			return nil, fmt.Errorf("damaged timeline history: %q", line)
		}
		epoch, epochErr := strconv.ParseUint(fields[0], 10, 32)
		end, endErr := wal.ParseLSN(fields[1])
		if err := errors.Join(epochErr, endErr); err != nil {
			return nil, fmt.Errorf("damaged timeline history: %w", err)
		}
		history = append(history, wal.Position{Epoch: wal.Epoch(epoch), LSN: end})
	}
	return history, nil
}

// walFile is a segment or a history file.
type walFile struct {
	name  string
	epoch wal.Epoch
}

// filesAfter lists the files of later epochs, the latest first.
func (i *Instance) filesAfter(epoch wal.Epoch) ([]walFile, error) {
	entries, err := os.ReadDir(i.WALDir())
	var files []walFile
	for _, entry := range slices.Backward(entries) {
		name := entry.Name()
		if timeline, err := strconv.ParseUint(name[:min(8, len(name))], 16, 32); err == nil && wal.Epoch(timeline) > epoch {
			files = append(files, walFile{name: walDir + "/" + name, epoch: wal.Epoch(timeline)})
		}
	}
	return files, err
}

func (i *Instance) knowsEpochAfter(epoch wal.Epoch) (bool, error) {
	files, err := i.filesAfter(epoch)
	return len(files) > 0, err
}

// repairTimelines deletes the files of each epoch after the last that has a
// record here.
//
// A standby fetches the segment of a fork again, from its start, under the new
// timeline. If that is cut short, the short file hides the full one, and
// flushed WAL is lost. And a history file alone, from a primary that died or a
// promotion that didn't finish, would send recovery up a timeline that nobody has.
func (i *Instance) repairTimelines() error {
	control, err := i.readControl()
	if err != nil {
		return err
	}
	fork, err := i.lastFork(control.epoch())
	if err != nil {
		return err
	}
	last := max(fork.Epoch, control.epoch())
	files, err := i.filesAfter(last)
	if err != nil {
		return err
	}
	if len(files) > 0 {
		i.ws.log.Info("forgetting timelines with no record here", "kept", last, "latest", files[0].epoch)
		for _, file := range files {
			err = errors.Join(err, i.remove(file.name))
		}
		err = errors.Join(err, syncPath(i.WALDir()))
	}
	return errors.Join(err, i.fillHistories(wal.FoundingEpoch+1, last))
}

// lastFork returns the start of the latest epoch whose first record is here, if
// that is later than after, and otherwise zero.
func (i *Instance) lastFork(after wal.Epoch) (wal.Position, error) {
	files, err := i.filesAfter(after)
	if err != nil {
		return wal.Position{}, err
	}
	for _, file := range files {
		if file.name != historyFile(file.epoch) {
			continue
		}
		history, err := i.history(file.epoch)
		if err != nil {
			return wal.Position{}, err
		}
		if len(history) == 0 {
			continue
		}
		fork := wal.Position{Epoch: file.epoch, LSN: history.Fork()}
		if begun, err := i.hasFirstRecord(fork); begun || err != nil {
			return fork, err
		}
	}
	return wal.Position{}, nil
}

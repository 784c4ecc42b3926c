package decode

import (
	"context"
	"crypto/sha256"
	"errors"
	"strconv"
	"time"

	"zoneproof/internal/changes"
)

const (
	// listenedPause is the longest that the walsender goes unread while anyone listens.
	listenedPause = 4 * time.Millisecond
	// mostFolded bounds the notifications of one transaction whose repeats are left out.
	mostFolded = 1 << 20
)

// Listeners takes a decoder's notifications, which are the new rows of zoneproof.notifications.
type Listeners interface {
	// Any reports whether a router waits for them.
	Any() bool
	// Notify takes the lines of some durable transactions, and the 64-bit ids of those.
	Notify(ctx context.Context, lines []byte, transactions []string) error
	// Lose says that those up to a position may never come.
	Lose(through changes.Position)
}

// notifications gathers those that the listeners have yet to be given.
type notifications struct {
	lines        []byte
	transactions []string
	// ended counts the bytes of lines whose transactions have.
	ended int
	// count and seen are of the transaction at hand.
	count uint32
	seen  map[[16]byte]bool
}

// notify takes a new row of zoneproof.notifications.
func (t *translator) notify(row [][]byte) error {
	const transactionAt, pidAt, channelAt, payloadAt = 0, 1, 2, 3
	if len(row) <= payloadAt {
		return errMalformed
	}
	pid, err := strconv.ParseInt(string(row[pidAt]), 10, 64)
	if err != nil {
		return errors.Join(errMalformed, err)
	}
	n, next := &t.notifications, changes.Notification{PID: uint32(pid), Channel: string(row[channelAt]), Payload: string(row[payloadAt])}
	if n.count == 0 {
		n.seen, n.transactions = map[[16]byte]bool{}, append(n.transactions, string(row[transactionAt]))
	}
	sum := sha256.Sum256([]byte(next.Channel + "\x00" + next.Payload))
	if digest := [16]byte(sum[:]); n.seen[digest] {
		return nil
	} else if len(n.seen) < mostFolded {
		n.seen[digest] = true
	}
	n.count++
	next.At = changes.Position{Commit: t.at.Commit, Ordinal: n.count}
	n.lines = next.Append(n.lines)
	return nil
}

func (n *notifications) endTransaction() { n.ended, n.count, n.seen = len(n.lines), 0, nil }

// tell gives the listeners the first bytes of the lines.
func (d *Decoder) tell(bytes int) error {
	if bytes == 0 {
		return nil
	}
	n := &d.notifications
	err := d.config.Listeners.Notify(d.life, n.lines[:bytes], n.transactions)
	n.lines, n.ended, n.transactions = append(n.lines[:0], n.lines[bytes:]...), 0, n.transactions[:0]
	return err
}

// tellIfMany keeps the lines within a block. Those of an open transaction must follow every tip that is before it.
func (d *Decoder) tellIfMany() error {
	if len(d.notifications.lines) < blockBytes {
		return nil
	}
	if d.tip.Through != d.emitted && d.tip.Through.Commit != d.at.Commit {
		if err := d.flush(); err != nil {
			return err
		}
	}
	return d.tell(len(d.notifications.lines))
}

func (d *Decoder) listened() bool { return d.config.Listeners != nil && d.config.Listeners.Any() }

package cache

import (
	"slices"

	"zoneproof/internal/wal"
)

const (
	// Keys that share a slot drop each other's answers.
	keySlots = 1 << 15
	// A transaction that changes more keys than maxKeys counts as changing its further tables whole.
	maxKeys = 256
	// maxRemembered bounds the open transactions, and the commits that no snapshot has shown.
	maxRemembered = 1 << 16
	maxTouches    = 1 << 18
)

// xid is a transaction's id, which wraps around.
type xid uint32

func (x xid) before(other xid) bool { return int32(x-other) < 0 }

// touch is a change to a file's rows. Mark is their key's, or zero for any.
type touch struct {
	file *file
	mark uint32
}

type commit struct {
	xid   xid
	start wal.LSN
}

// changes follows the WAL, and knows where each key was last changed.
type changes struct {
	// seen ends the last record. None was missed, unless it is lost.
	seen wal.LSN
	lost bool
	// files is nil until the layout is read. Transactions before known may have written by then.
	files map[wal.File]*file
	known xid
	open  map[xid][]touch
	// touches counts those in open.
	touches int

	// everything and keys end the last records that may have changed any answer, and the rows of some keys.
	everything wal.LSN
	keys       [keySlots]wal.LSN

	// Every later snapshot shows the commits up to visible. Unshown are the later ones, if it is a primary's.
	primary bool
	visible wal.LSN
	unshown []commit
}

func (c *changes) key(t *table, mark uint32) *wal.LSN { return &c.keys[(t.salt+mark)%keySlots] }

// learn takes the layout, which was read after the first record.
func (c *changes) learn(l *layout) {
	if c.files, c.open = l.files, map[xid][]touch{}; c.known == 0 || c.known.before(l.nextXID) {
		c.known = l.nextXID
	}
}

func (c *changes) take(r *wal.Record) {
	if c.lost || r.End <= c.seen {
		return
	}
	c.lost, c.seen = !r.Follows(c.seen), r.End
	writer := xid(r.XID())
	made, pages, resized := r.Resize()
	switch edit, edits := r.Edit(); {
	case c.files == nil:
		if c.lost, c.everything = c.lost || resized, r.End; writer != 0 && (c.known == 0 || !writer.before(c.known)) {
			c.known = max(writer+1, 1)
		}
	case edits:
		c.edit(writer, &edit)
	case resized && pages == 0: // its number may be one that another table had
		delete(c.files, made)
	case r.ShowsAtOnce():
		c.everything = r.End
	default:
		c.end(r)
	}
	c.lost = c.lost || c.touches > maxTouches || len(c.unshown) > maxRemembered
}

func (c *changes) edit(writer xid, edit *wal.Edit) {
	f, touches := c.files[edit.File], c.open[writer]
	c.touches -= len(touches)
	add := func(mark uint32) {
		if t := (touch{f, mark}); len(touches) == 0 || touches[len(touches)-1] != t && !slices.Contains(touches, t) {
			touches = append(touches, t)
		}
	}
	if f == nil || len(touches) >= maxKeys || edit.Old == nil && edit.New == nil {
		add(0)
	} else {
		for _, row := range [...]wal.Tuple{edit.Old, edit.New} {
			if row != nil {
				add(f.markOf(row))
			}
		}
	}
	c.open[writer], c.touches = touches, c.touches+len(touches)
}

// end takes a record that may end a transaction, and with it its subtransactions.
func (c *changes) end(r *wal.Record) {
	top := true
	r.Ended(func(id uint32, committed bool) {
		touches := c.open[xid(id)]
		delete(c.open, xid(id))
		if c.touches -= len(touches); !committed {
			return
		}
		if top && c.primary {
			c.unshown = append(c.unshown, commit{xid(id), r.Start})
		}
		if top = false; xid(id).before(c.known) {
			c.everything = r.End
		} else if !xid(id).before(c.known + 1<<30) { // it would soon seem to be before
			c.lost = true
		}
		for _, t := range touches {
			c.apply(t, r.End)
		}
	})
}

func (c *changes) apply(t touch, at wal.LSN) {
	if t.file == nil { // the catalog's version has risen, or a table has a new file
		c.lost = true
		return
	}
	if t.file.tables == nil {
		c.everything = at
	}
	for _, table := range t.file.tables {
		if t.mark == 0 {
			table.changed = at
		} else {
			*c.key(table, t.mark) = at
		}
	}
}

// show takes the text of a primary's pg_snapshot. A commit is in the WAL a moment before any snapshot has it.
func (c *changes) show(snapshot string) {
	taken := wal.ParseSnapshot(snapshot)
	shown := slices.IndexFunc(c.unshown, func(next commit) bool { return taken.Lacks(uint32(next.xid)) })
	if shown < 0 {
		c.visible, c.unshown = c.seen, c.unshown[:0]
	} else {
		c.visible = c.unshown[shown].start
		c.unshown = slices.Delete(c.unshown, 0, shown)
	}
}

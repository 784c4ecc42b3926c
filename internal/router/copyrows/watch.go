package copyrows

// watcher looks for certain values in some columns of text or CSV rows.
type watcher struct {
	fields  *lineScanner
	columns []int
	matches func([]byte) bool
	found   func(shard int) error
}

// Watch calls found for each row that has a matching value in one of the columns, and stops the
// dealing if that fails. Matches must also hold for any row that has such a value in it.
func (d *Dealer) Watch(f Format, columns []int, matches func([]byte) bool, found func(shard int) error) {
	d.watcher = &watcher{newLineScanner(f, 0), columns, matches, found}
}

func (w *watcher) sees(line []byte) bool {
	if w == nil || !w.matches(line) {
		return false
	}
	field := w.fields.textKey
	if w.fields.CSV {
		field = w.fields.csvKey
	}
	for _, w.fields.column = range w.columns {
		if w.matches(field(line)) {
			return true
		}
	}
	return false
}

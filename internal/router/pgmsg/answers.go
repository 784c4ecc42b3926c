package pgmsg

// Answers is the output of a request that the router made for itself.
type Answers []Message

// Take keeps a message.
func (a *Answers) Take(m Message, _ bool) { *a = append(*a, m) }

// Restart forgets all that was taken.
func (a *Answers) Restart() { *a = nil }

// Rows returns the values of each DataRow.
func (a Answers) Rows() (rows [][][]byte) {
	for _, m := range a {
		if m.Kind() == DataRow {
			rows = append(rows, (&Fields{Rest: m.Body()}).Values(nil))
		}
	}
	return rows
}

// First returns the first value of the first row, or nil.
func (a Answers) First() []byte {
	if rows := a.Rows(); len(rows) > 0 && len(rows[0]) > 0 {
		return rows[0][0]
	}
	return nil
}

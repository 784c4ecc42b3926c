package archive

import (
	"zoneproof/internal/backup"
	"zoneproof/internal/wire"
)

// A span's base backups have commits whose causes are in none of its WAL. Its anchor covers those (rule 25).

// Unanchored names the span for which this seat needs an anchor, if there is one.
func (a *Archive) Unanchored() string {
	t := a.term.Load()
	if t == nil {
		return ""
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.unanchored()
}

// unanchored needs mu.
func (t *term) unanchored() string {
	if span := string(t.head.Span); t.head.Unanchored && t.anchor.Span != span {
		return span
	}
	return ""
}

// Anchor keeps a router's for the next head. If the term ends first, the next primary asks again.
func (a *Archive) Anchor(anchor wire.Anchor) {
	t := a.term.Load()
	if t == nil {
		return
	}
	defer a.Announce()
	t.mu.Lock()
	defer t.mu.Unlock()
	if anchor.Span == t.unanchored() {
		t.anchor = anchor
	}
}

func (t *term) withAnchor(head backup.Head) backup.Head {
	t.mu.Lock()
	defer t.mu.Unlock()
	if head.Unanchored && t.anchor.Span == string(head.Span) {
		head.Anchor, head.Unanchored = t.anchor.Positions, false
	}
	return head
}

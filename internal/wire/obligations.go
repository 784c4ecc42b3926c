package wire

// Obligation is something that a write has left for its router to check on other shards (rule 37).
type Obligation struct {
	Kind ObligationKind
	// Constraint is the id of a unique index or a foreign key that spans shards.
	Constraint uint32
	// Key has a row's values for that, as JSON. Equal keys have equal texts.
	// For an update under a foreign key, a second line has those of the row's other version.
	// A FreedKey has a second line if its row has only left a partial index.
	Key string
	// Entry is the one that a StoredKey needs.
	Entry Entry
}

// MaxObligationBytes bounds those of one statement, and those that a transaction defers.
const MaxObligationBytes = 128 << 20

// Bytes is about how much memory one takes.
func (o *Obligation) Bytes() int { return 48 + len(o.Key) }

// ObligationKind says what has happened on the shard.
type ObligationKind uint8

// The kinds, as zoneproof.oblige spells them.
const (
	// NewUnique is a unique index that DDL has made. It has no Key.
	NewUnique ObligationKind = 'u'
	// ListedKeys may follow that in a DO block. Its Key has 16 hex digits for each key that the index then had.
	ListedKeys ObligationKind = 'k'
	// StoredKey is a key that a row has got.
	StoredKey ObligationKind = 's'
	// ProposedKey is that of a row which ON CONFLICT may skip.
	ProposedKey ObligationKind = 'p'
	// NewForeignKey is one that DDL has made, and DoubtedForeignKey one whose rows must all be checked. They have no Key.
	NewForeignKey     ObligationKind = 'f'
	DoubtedForeignKey ObligationKind = 'v'
	// ReferredKey is a key that a row has come to refer to.
	ReferredKey ObligationKind = 'r'
	// DeletedKey and ChangedKey are those that a row which may be referred to has lost.
	DeletedKey ObligationKind = 'd'
	ChangedKey ObligationKind = 'c'

	// These ask for nothing, but may mend what the statement has broken. A row has lost a FreedKey
	// under a unique index, no longer refers to a LeftKey, or may now be referred to by a GainedKey.
	FreedKey  ObligationKind = 'x'
	LeftKey   ObligationKind = 'l'
	GainedKey ObligationKind = 'g'
)

func codeObligations(c *coder, list *[]Obligation) {
	for i := range length(c, list) {
		o := &(*list)[i]
		number(c, &o.Kind)
		number(c, &o.Constraint)
		c.text(&o.Key)
		o.Entry.code(c)
	}
}

package owners

import "slices"

// Use says which sharded rows a request may read, lock or write. The zero value is for
// one that no step concerns, such as a COMMIT.
type Use uint8

const (
	// Named counts on no step having moved its hashes to the shard or from it.
	Named Use = 1 << iota
	// Whichever may use any rows that the shard has when the request runs.
	Whichever
	// Lasting joins those if the request reads with a snapshot that an earlier one may have taken.
	Lasting
	// Locking joins those under SERIALIZABLE. Reads then leave predicate locks, which a step would lose.
	Locking
)

// maxKeys bounds those that a request lists.
const maxKeys = 1024

// Rows are the sharded ones that some statements may use. The zero value has none.
type Rows struct {
	Use Use
	// Hashes, with Named, reach from their lowest to their highest. Those on other shards
	// count too, since each shard may be sent the whole text.
	Hashes Range
	// Keys lists all those hashes, if there are several and not too many.
	Keys []uint64
}

// AddKey names one more hash.
func (r *Rows) AddKey(hash uint64) {
	switch lone := r.Hashes.First == r.Hashes.Last; {
	case r.Use&Named == 0:
		r.Use, r.Hashes = r.Use|Named, Only(hash)
	case lone && hash != r.Hashes.First:
		r.Keys = []uint64{r.Hashes.First, hash}
	case len(r.Keys) == maxKeys:
		r.Keys = nil
	case r.Keys != nil && hash != r.Keys[len(r.Keys)-1]:
		r.Keys = append(r.Keys, hash)
	}
	r.Hashes = r.Hashes.Hull(Only(hash))
}

// Add includes all of another's.
func (r *Rows) Add(other *Rows) {
	switch {
	case other.Use&Named == 0:
	case other.Hashes.First == other.Hashes.Last:
		r.AddKey(other.Hashes.First)
	case other.Keys != nil:
		for _, hash := range other.Keys {
			r.AddKey(hash)
		}
	default:
		r.AddKey(other.Hashes.First)
		r.Hashes, r.Keys = r.Hashes.Hull(other.Hashes), nil
	}
	r.Use |= other.Use
}

// Names reports whether it may count on where some hash of a slice is.
func (r *Rows) Names(slice Range) bool {
	return r.Use&Named != 0 && r.Hashes.Overlaps(slice) && (len(r.Keys) == 0 || slices.ContainsFunc(r.Keys, slice.Has))
}

// Touches reports whether it may use rows of a slice.
func (r *Rows) Touches(slice Range) bool { return r.Use&Whichever != 0 || r.Names(slice) }

// EveryRow counts on all of a shard's ranges.
var EveryRow = Rows{Use: Named, Hashes: All}

// Routing is what a request takes for granted of its shard's ranges (rule 31).
type Routing struct {
	// Tenure is the shard's in the map that routed the request, and Shards is that map's count.
	Tenure Tenure
	Shards uint32
	Rows
}

// Basis is what a statement's route rests on. The zero value rests on nothing.
type Basis struct {
	Map *Map
	Rows
	// Keyless says that the statement wants all rows, wherever they are. It names every hash, unless it reads one cut.
	Keyless bool
}

// Routing is that of the statement's request to a shard. A cut has each step whole or not at all (rule 20).
func (b *Basis) Routing(shard int, onCut bool) Routing {
	if b.Use == 0 {
		return Routing{}
	}
	r := Routing{Tenure: b.Map.Tenure(shard), Shards: uint32(b.Map.Shards()), Rows: b.Rows}
	if b.Keyless && onCut {
		r.Rows = Rows{Use: Whichever}
	}
	return r
}

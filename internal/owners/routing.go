package owners

// Routing is what a request takes for granted of its shard's ranges (rule 31).
type Routing struct {
	// Tenure is the shard's in the map that routed the request, and Shards is that map's count.
	Tenure Tenure
	Shards uint32
	Use    Use
	// Hashes, with Named, reach from the request's lowest on this shard to its highest.
	Hashes Range
}

// Use says which sharded rows a request may read, lock or write.
type Use uint8

const (
	// NoRows is of a request that no step concerns, such as a COMMIT.
	NoRows Use = iota
	// Named counts on the shard owning the same of Hashes as it did in Tenure.
	Named
	// Whichever takes the rows that the shard has when the request runs. Its statement
	// runs on every shard, and no step can commit between its turns on any two.
	Whichever
)

// Founded is the Routing of each request from release 0.2.0, which knows only the founding ranges.
var Founded = Routing{Use: Named, Hashes: All}

// Touches reports whether the request may use rows of a slice.
func (r Routing) Touches(slice Range) bool {
	return r.Use == Whichever || r.Use == Named && r.Hashes.Overlaps(slice)
}

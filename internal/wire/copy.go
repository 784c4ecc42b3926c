package wire

// FeedWindow is how many Feeds a router may send ahead of their replies. A Feed
// that ends the data needs no room.
const FeedWindow = 8

// Feed brings data to a CopyStream step, once its CopyInResponse has come. Unless
// it ends the data, a Reply with no Data and the outcome More says that PostgreSQL
// has taken it. A Feed that comes after the step has failed is dropped.
type Feed struct {
	_      struct{} `cbor:",toarray"`
	Stream StreamID
	Data   []byte
	End    FeedEnd
}

// FeedEnd says what follows a Feed's data.
type FeedEnd uint8

// The ends of a Feed, which are those of PostgreSQL's protocol.
const (
	CopyMore FeedEnd = iota
	CopyDone
	CopyFail
)

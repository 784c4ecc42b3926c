package wire

// UploadWindow is how many Uploads a router may send ahead of their replies. An Upload
// that ends the data needs no room.
const UploadWindow = 8

// Upload brings data to a CopyStream step, once its CopyInResponse has come. Unless
// it ends the data, a Reply with no Data and the outcome More says that PostgreSQL
// has taken it. An Upload that comes after the step has failed is dropped.
type Upload struct {
	_      struct{} `cbor:",toarray"`
	Stream StreamID
	Data   []byte
	End    UploadEnd
}

// UploadEnd says what follows an Upload's data.
type UploadEnd uint8

// The ends of an Upload. The first three are those of PostgreSQL's protocol.
const (
	CopyMore UploadEnd = iota
	CopyDone
	CopyFail
	// CopyPause is a CopyMore whose reply comes once PostgreSQL has asked for more than all the data so far.
	// A CopyDone after it waits by rule 19.
	CopyPause
)

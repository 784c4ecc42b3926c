package wire

import "zoneproof/internal/link"

// AppendQuestion encodes the one request of a read that has no effect, without what differs between sessions that ask the same (rule 23).
// So a field that is added later tells requests apart, unless it is left out here.
func (r *Request) AppendQuestion(to []byte) []byte {
	request, open := *r, *r.Open
	request.Stream, request.Open, request.Tag, request.Fences = 0, &open, Tag{}, 0
	open.After, open.Session, open.Waited, open.Patience, open.NotBefore = 0, 0, 0, 0, 0
	return request.Encode(to, link.Queries.Version())
}

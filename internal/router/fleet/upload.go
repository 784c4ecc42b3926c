package fleet

import (
	"context"

	"zoneproof/internal/wire"
)

// Upload sends data to the outstanding request's CopyStream step, unless that has
// ended. It never blocks, and keeps nothing of data.
func (s *Stream) Upload(data []byte, end wire.UploadEnd) {
	s.link.mu.Lock()
	defer s.link.mu.Unlock()
	if s.outstanding {
		s.link.conn.Send(wire.KindUpload, &wire.Upload{Stream: s.id, Data: data, End: end})
	}
}

// ReceiveMore is Receive for a reply that has no outcome. It returns false if the
// request has ended or ctx has, and leaves it to Receive to say which.
func (s *Stream) ReceiveMore(ctx context.Context) (data []byte, ok bool) {
	reply, err := s.Receive(ctx)
	if err == nil && reply.Outcome != wire.More {
		s.link.mu.Lock()
		defer s.link.mu.Unlock()
		s.replies = append(s.replies, reply) // it was the last
	}
	return reply.Data, err == nil && reply.Outcome == wire.More
}

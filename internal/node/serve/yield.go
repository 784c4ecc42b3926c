package serve

// AbortAll ends every open transaction, for a primary that can't wait for them to hand over. Unlike the end of
// the epoch, it leaves the gate open, so a Drain can still bring the last of their WAL to the replicas.
func (s *Server) AbortAll() {
	var streams []*stream
	for _, p := range s.peersWhere(func(*peer) bool { return true }) {
		streams = p.appendStreams(streams)
	}
	abortAll(streams, reasonDeposed)
}

package postgres

// Processes returns the ids of the postmaster and its children.
func (s *Server) Processes() []int {
	pid := s.process.cmd.Process.Pid
	return append(childrenOf(pid), pid)
}

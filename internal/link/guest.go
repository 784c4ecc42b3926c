package link

import "crypto/tls"

// ServerTLS admits the cluster's processes for one purpose, at a port that Serve doesn't own.
func (e *Endpoint) ServerTLS(purpose Purpose) *tls.Config {
	config := e.tls.Clone()
	config.NextProtos = []string{string(purpose)}
	return config
}

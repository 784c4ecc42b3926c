package link

import "crypto/tls"

// ServerTLS admits the cluster's processes for some purposes, at a port that Serve doesn't own.
func (e *Endpoint) ServerTLS(purposes ...Purpose) *tls.Config {
	config := e.tls.Clone()
	for _, purpose := range purposes {
		config.NextProtos = append(config.NextProtos, string(purpose))
	}
	return config
}

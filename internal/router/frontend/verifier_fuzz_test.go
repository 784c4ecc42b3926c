package frontend

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func FuzzParseVerifier(f *testing.F) {
	f.Add("SCRAM-SHA-256$4096:c2FsdA==$AAAA:AAAA")
	f.Fuzz(func(t *testing.T, verifier string) {
		if _, err := parseVerifier(verifier); err == nil {
			require.True(t, strings.HasPrefix(verifier, "SCRAM-SHA-256$"))
		}
	})
}

package dashboard_test

import (
	"net/http"
	"net/http/httptest"
	"net/netip"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/control/dashboard"
)

func answer(handler http.Handler, url, user, password string) int {
	request, response := httptest.NewRequest(http.MethodGet, url, nil), httptest.NewRecorder()
	if user != "" {
		request.SetBasicAuth(user, password)
	}
	handler.ServeHTTP(response, request)
	return response.Code
}

func TestOnlyLoopbackNeedsNoLogin(t *testing.T) {
	pages := dashboard.Handler(troubledFleet)
	_, err := dashboard.Access(netip.IPv4Unspecified(), "", pages)
	require.ErrorContains(t, err, "needs a login")

	open, err := dashboard.Access(netip.IPv6Loopback(), "", pages)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, answer(open, "http://localhost:7303/", "", ""))
	require.Equal(t, http.StatusOK, answer(open, "http://[::1]:7303/?shard=255", "", ""))
	require.Equal(t, http.StatusNotFound, answer(open, "http://localhost/?shard=256", "", ""))
	require.Equal(t, http.StatusForbidden, answer(open, "http://example.com:7303/", "", ""))

	const password = "long enough to be a password"
	file := filepath.Join(t.TempDir(), "password")
	require.NoError(t, os.WriteFile(file, []byte("\n"), 0o600))
	_, err = dashboard.Access(netip.IPv4Unspecified(), file, pages)
	require.ErrorContains(t, err, "too short")

	require.NoError(t, os.WriteFile(file, []byte("\ufeff"+password+"\r\n"), 0o600))
	guarded, err := dashboard.Access(netip.IPv4Unspecified(), file, pages)
	require.NoError(t, err)
	require.Equal(t, http.StatusUnauthorized, answer(guarded, "http://localhost/", "", ""))
	require.Equal(t, http.StatusUnauthorized, answer(guarded, "/", dashboard.User, password+"!"))
	require.Equal(t, http.StatusUnauthorized, answer(guarded, "/", "guest", password))
	require.Equal(t, http.StatusOK, answer(guarded, "/", dashboard.User, password))
}

package dashboard

import (
	"crypto/sha256"
	"crypto/subtle"
	"fmt"
	"net/http"
	"net/netip"
	"net/url"
	"strings"

	"zoneproof/internal/disk"
)

const (
	// User is the name to log in with.
	User = "operator"
	// Nothing slows guesses down, so a password must be too long to guess.
	minPassword = 16
)

// Access guards a dashboard at an address. With a file that holds a password, it asks
// for that. Without one, the address must be on loopback.
func Access(address netip.Addr, passwordFile string, next http.Handler) (http.Handler, error) {
	if passwordFile == "" {
		if !address.IsLoopback() {
			return nil, fmt.Errorf("a dashboard at %s needs a login: give --dashboard-password-file, or leave it on loopback", address)
		}
		return onlyLocalNames(next), nil
	}
	content, err := disk.ReadText(passwordFile)
	if err != nil {
		return nil, fmt.Errorf("--dashboard-password-file: %w", err)
	}
	password := strings.TrimSpace(string(content))
	if len(password) < minPassword {
		return nil, fmt.Errorf("the password in %s is too short: use %d or more random characters", passwordFile, minPassword)
	}
	return login(password, next), nil
}

func login(password string, next http.Handler) http.Handler {
	want := sha256.Sum256([]byte(User + ":" + password))
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		user, given, _ := r.BasicAuth()
		if got := sha256.Sum256([]byte(user + ":" + given)); subtle.ConstantTimeCompare(got[:], want[:]) != 1 {
			w.Header().Set("WWW-Authenticate", `Basic realm="zoneproof", charset="UTF-8"`)
			http.Error(w, "Log in as "+User+".", http.StatusUnauthorized)
			return
		}
		next.ServeHTTP(w, r)
	})
}

// onlyLocalNames keeps out another site's page, whose name may resolve to loopback.
func onlyLocalNames(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		host := (&url.URL{Host: r.Host}).Hostname()
		if ip, _ := netip.ParseAddr(host); !ip.IsLoopback() && host != "localhost" {
			http.Error(w, "Without a login, the dashboard answers only as localhost or at a loopback address.", http.StatusForbidden)
			return
		}
		next.ServeHTTP(w, r)
	})
}

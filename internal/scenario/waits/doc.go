// Package waits has only tests: that each wait on a healthy cluster ends, and that only an idle client is rolled back as one.
package waits

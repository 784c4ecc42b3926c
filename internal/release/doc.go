// Package release tests what is shipped: the packages, the manual, and that this
// build opens the data of each release.
package release

// Package vouch has only tests: of how a cluster goes on after an operator has vouched for an old disk.
package vouch

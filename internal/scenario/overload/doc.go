// Package overload has only tests: that a cluster keeps selling, and answers in time, when far more is asked of it than it can do.
package overload

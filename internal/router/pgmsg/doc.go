// Package pgmsg reads and writes the messages and errors of PostgreSQL's protocol, without copying.
package pgmsg

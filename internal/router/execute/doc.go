// Package execute holds a client's prepared statements and portals, and runs them.
//
// Every statement becomes a portal, and that of a simple query is an unnamed one. Planning gives
// the portal an executor, such as local, oneShard, scatter, merged, or a bulk one for COPY.
// Executors reach shards only through the interface [Tx].
//
// To add a way to run statements, write an executor in a file of its own, and have
// Session.choose or Session.route pick it. It then serves both protocols.
package execute

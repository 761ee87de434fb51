// Package websocket carries a verifier's packets to and from browsers, one in each binary message.
//
// A Loop works many connections on one goroutine. So it knows how long all their work takes, and it begins handshakes
// only with the time that open connections leave. Connections that it has no time for wait in the kernel's queue.
// It works only on Linux.
package websocket

// Package sockets does what a gateway needs of its connections below HTTP: it joins small writes, bounds TLS
// handshakes, and tells whether a caller has hung up.
package sockets

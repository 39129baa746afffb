// Package gateway serves the public API. A read is fenced, rechecked in the
// mirror and only then given its text; a write is stamped and sent to its store.
//
// docs/architecture.md follows a search and a write through the packages. Here, http.go has the routes and the checks
// that every call passes. The calls go on to the packages read and write, or to one of the adapters.
package gateway

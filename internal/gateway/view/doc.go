// Package view is what a gateway's reads and writes share: the mirror, the gate, the control records, and the ways
// to the index and the embedding endpoint.
package view

package wire

// LoadsProtocol is the first in which what closes a feed's document reaches its old ids, a deletion keeps its
// source_version, and a release lapses when its giver changes.
const LoadsProtocol = 7

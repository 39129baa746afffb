package history

// The events of legal holds. Each has its details in Event.Filing. One client works on a file at a time, so their order
// in the record is the order in which they happened.
const (
	// Filed is a version that a load has saved.
	Filed Kind = "filed"
	// Held is an acknowledged hold, and Releasing comes before a release is sent.
	Held      Kind = "held"
	Releasing Kind = "releasing"
	// Purged is the answer to a purge. Its Code is set if the purge was refused.
	Purged Kind = "purged"
	// KeptRead is an answered ReadKept. It has no text if the version was not found.
	KeptRead Kind = "kept-read"
	// DiskRead is a search of the files of a node that a receipt names as erased. It has the text if that was found.
	DiskRead Kind = "disk-read"
)

// A Filing says which document, version or hold an event is about.
type Filing struct {
	Document string
	Version  uint64 `json:",omitempty"`
	Text     string `json:",omitempty"`
	Reason   string `json:",omitempty"`
	// MovedFrom is the id that the file had until this version.
	MovedFrom string `json:",omitempty"`
}

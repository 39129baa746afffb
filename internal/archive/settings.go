package archive

import "time"

// The defaults of Periods.
const (
	DefaultKeep          = 7 * 24 * time.Hour
	DefaultSnapshotEvery = 24 * time.Hour
	DefaultLocalTrail    = 24 * time.Hour
)

// Periods are what an operator chooses about an archive.
type Periods struct {
	// Keep is how far back it can be restored.
	Keep          time.Duration `json:"keep"`
	SnapshotEvery time.Duration `json:"snapshot_every"`
	// LocalTrail is how long the trail's files also stay on the nodes, if they have room.
	LocalTrail time.Duration `json:"local_trail"`
}

// Settings tell a cluster's gateways which archive to keep. The version store has them as JSON, under keys.ArchiveKey.
type Settings struct {
	Periods
	URL string `json:"url"`
	// Endpoint is that of an S3 server, since the same URL on another is another archive. Release 0.4.0 has it only in Access.
	Endpoint string `json:"endpoint,omitempty"`
	// Access is a sealed Access.
	Access []byte `json:"access"`
}

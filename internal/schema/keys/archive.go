package keys

// The version store's records about archives. No backup or archive has them.
var (
	// ArchiveKey says which archive the cluster writes to.
	ArchiveKey = Control.Key("archive 1")
	// ArchiveUntoldPrefix and a URL, with any endpoint, hold the settings of an archive that the cluster has stopped keeping, until that has been told so.
	ArchiveUntoldPrefix = Control.Key("archive-untold 1/")
	// ArchiveSourceKey says which archive the cluster is restored from, and how far. It exists until the release.
	ArchiveSourceKey = Control.Key("archive-source 1")
	// TrailArchivesPrefix and an archive's id hold the sealed access to one that may have some of the audit trail.
	TrailArchivesPrefix = Control.Key("trail-archive 1/")
	// ReplayerKey gets a new value every second while a process replays records into the cluster.
	ReplayerKey = Control.Key("replayer")
)

// ArchiveClearedKey is in the permission store of a cluster that keeps an archive. It names the last leader of that
// store under which a gateway knew that the cluster wasn't fenced.
var ArchiveClearedKey = Control.Key("archive-cleared 1")

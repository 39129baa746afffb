// Package planted holds the switches of deliberate bugs, which show that the
// simulation and the chaos checker can catch what they look for. Without the
// build tag "planted" every switch is a constant false, and the compiler drops
// the bugs. With it, PICKET_PLANT names the one bug that is on.
package planted

// A Bug is one deliberate fault. Its value is its name in PICKET_PLANT.
type Bug string

// The bugs.
const (
	ReusedFence       Bug = "reused-fence"        // a query joins a round that began before it arrived
	SkippedRecheck    Bug = "skipped-recheck"     // the index's candidates are returned unchecked
	NoStamps          Bug = "no-stamps"           // any pair of revisions counts as closed
	AckBeforeSync     Bug = "ack-before-sync"     // a replica acknowledges entries that it has not synced
	NoStartupRule     Bug = "no-startup-rule"     // a replica trusts whatever disk it starts on
	LowerExpiry       Bug = "lower-expiry"        // the snapshot's time is the interval's lower end
	AnyLifeCounts     Bug = "any-life-counts"     // a majority may include a replica that has been replaced
	NoWitnesses       Bug = "no-witnesses"        // no witness, stamp or empty disk shows that a store went back
	UncheckedNote     Bug = "unchecked-note"      // a note passes an older disk of its incarnation
	UnvouchedSeal     Bug = "unvouched-seal"      // a sealed replica joins with any bare majority
	UnbrokenSeal      Bug = "unbroken-seal"       // a hearing ends before the witnesses have synced a new point
	SealedUnheard     Bug = "sealed-unheard"      // a store that stops while a hearing is due counts as sealed
	UnconfirmedSeal   Bug = "unconfirmed-seal"    // a store counts as sealed on the word of disks alone
	NoteSparesHearing Bug = "note-spares-hearing" // a note spares a hearing although those who vouch for it have restarted too
)

// UncheckedMirror has a gateway resume from a saved mirror of any history.
const UncheckedMirror Bug = "unchecked-mirror"

// Syncs that are left out. The simulation doesn't run their packages, whose own tests drop unsynced writes.
const (
	UnsyncedTrail     Bug = "unsynced-trail-entry" // a response is sent before its entry is synced
	UnsyncedTrailCopy Bug = "unsynced-trail-copy"  // a node confirms a copy of a trail that it has not synced
	UnsyncedTrailName Bug = "unsynced-trail-name"  // a new file of a trail is not synced into its directory
	UnsyncedTrailDir  Bug = "unsynced-trail-dir"   // a trail's directory is not synced into its parent
)

// Syncs of content that are left out, for the blob store's test of power loss.
const (
	UnsyncedContent     Bug = "unsynced-content"      // content is confirmed before it is synced
	UnsyncedContentName Bug = "unsynced-content-name" // a new content file is not synced into its directory
	UnsyncedSalvage     Bug = "unsynced-salvage"      // what a killed process wrote counts as synced
	UnsyncedListing     Bug = "unsynced-listing"      // a blob is erased while a listing on disk still names it
	UnsyncedErasure     Bug = "unsynced-erasure"      // the zeros that erase text are not synced
	UnsyncedRemoval     Bug = "unsynced-removal"      // the removal of a content file is not synced
)

// Rules of membership and repair that are left out, for the seeded histories of packages cluster and controller.
const (
	LastCopyWins      Bug = "last-copy-wins"      // an older copy of the membership undoes a move
	ReplacedAdmitted  Bug = "replaced-admitted"   // a node's certificate still counts after a spare has taken its place
	RepairsMinority   Bug = "repairs-minority"    // a replica is replaced although its group has no sound majority
	RepairsTogether   Bug = "repairs-together"    // a replica is replaced while another of its group is catching up
	ForgetsWitness    Bug = "forgets-witness"     // a gateway is replaced while a store waits to hear from it
	ForgetsTrail      Bug = "forgets-trail"       // a node is replaced although it may have the last copy of a trail
	SealsOnIndexHost  Bug = "seals-on-index-host" // a gateway and an index node are put on one host
	UncheckedDecision Bug = "unchecked-decision"  // a controller overwrites a membership that has changed since it read it
)

// EarlyTestimony has a spare testify for a gateway before it has seen the stores. A test in e2e/repair_test.go catches it.
const EarlyTestimony Bug = "early-testimony"

// All lists the bugs.
var All = []Bug{
	ReusedFence, SkippedRecheck, NoStamps, AckBeforeSync, NoStartupRule, LowerExpiry, AnyLifeCounts, NoWitnesses,
	UncheckedNote, UnvouchedSeal, UnbrokenSeal, SealedUnheard, UnconfirmedSeal, NoteSparesHearing, UncheckedMirror,
	UnsyncedTrail, UnsyncedTrailCopy, UnsyncedTrailName, UnsyncedTrailDir,
	UnsyncedContent, UnsyncedContentName, UnsyncedSalvage, UnsyncedListing, UnsyncedErasure, UnsyncedRemoval,
	LastCopyWins, ReplacedAdmitted, RepairsMinority, RepairsTogether, ForgetsWitness, ForgetsTrail, SealsOnIndexHost, UncheckedDecision,
	EarlyTestimony,
}

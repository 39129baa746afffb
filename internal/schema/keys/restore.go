package keys

var (
	// RestoringKey refuses clients' writes to either store while it exists there. Its value says why.
	RestoringKey = Control.Key("restoring")
	// RestoredKey is in both stores of a restored cluster, and says which backup it was made from.
	RestoredKey = Control.Key("restored")
	// UnsettledKey is in the permission store, and says what a person must see to before the data is served. It goes with
	// the data into an archive, so that no cluster is released from that without it.
	UnsettledKey = Control.Key("unsettled 1")
)

// A catch-up makes some writes through a gateway, with the admin key. Their request ids begin with CatchUpRequest, for
// which the store's history gives them CatchUpSource. No feed can have that name, so a later run knows them from a client's.
const (
	CatchUpRequest = "picket-catch-up-"
	CatchUpSource  = "picket catch-up"
)

// HeldHereKey is written with every hold in a restored cluster, so that its history shows even one that changes nothing.
func HeldHereKey(doc string) []byte { return Derived.Key("held/" + doc) }

// A store's history doesn't show a write that changes nothing, so these two record it in the version store, for a catch-up.
var (
	// ConfirmedHerePrefix and a document exist once a write to a restored cluster has confirmed that.
	ConfirmedHerePrefix = Derived.Key("confirmed/")
	// ImportedPrefix and a root's name get another value whenever that is saved, which each import of it begins with.
	ImportedPrefix = Derived.Key("imported/")
)

var (
	// UnkeptPrefix begins the version store's lists of what a restored cluster lacks. They are no part of a backup.
	UnkeptPrefix = Derived.Key("unkept/")
	// LackingPrefix and a document hold a wire.Version with the number of a version that is out of service for want of
	// some text. If that text is a correction, it also says that the document was retracted already.
	// It has the record's "written" if the old cluster still served the id, which is thus not deleted until that changes.
	LackingPrefix = Under(UnkeptPrefix, "text/")
)

// AwaitedPrefix begins the version store's notes of restrictions that wait for a release. Package awaited has their format.
var AwaitedPrefix = Derived.Key("awaited 1/")

// ReleasingKey exists in the version store while picket release repeats those. Nothing is noted meanwhile.
var ReleasingKey = Control.Key("releasing")

// UnprovenPrefix and a name exist in the permission store if that was restricted during a hold, and nothing else has named it yet.
// The prefix is a key itself while there may be any.
var UnprovenPrefix = Derived.Key("Unproven1/")

// ClosedHerePrefix and a fact's key exist in the permission store of a restored cluster, once a person has closed that again.
var ClosedHerePrefix = Derived.Key("Closed/")

// HoldsData reports whether a key in the bucket shows that a store has been used.
// The buckets after Seen only describe the records of earlier ones.
func (b Bucket) HoldsData() bool { return b <= Seen && b != Control }

// TheirSignInKey exists in the permission store of a restored cluster that had its own settings of sign-in. It has the old cluster's.
var TheirSignInKey = Control.Key("their sign-in")

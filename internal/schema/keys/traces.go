package keys

// Some writes leave a trace in the other store, for picket release to find if theirs goes back. Each kind has one key,
// and is read from the store's history, so traces last as long as that does.

// CopiesSource names the history, in the version store's bucket Sources, to which imports write their copies of restrictions.
// It is CopiesFormat and a picket.v1.WritePermissionsRequest, which also has the ids' folders, as walls-only parents.
const (
	CopiesSource = "copies/latest"
	CopiesFormat = "copies 1\n"
)

// RetractionTraceKey is set to a wire.RetractionTrace and deleted, in one write to the permission store. Its name ends
// with the format's number.
var RetractionTraceKey = Derived.Key("\x00retraction 2")

// TracesRepeatedKey has, in the version store, the wire.Point of the permission store through which a release has
// repeated the traced retractions. It ends with UncheckedLossKey.
var TracesRepeatedKey = Control.Key("traces-repeated 1")

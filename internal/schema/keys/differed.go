package keys

// DifferedKey holds, as a uvarint, the last revision at which its store's replicas were found to differ.
// A mirror from before a change of it may have the rows of the replica that was outvoted.
var DifferedKey = Control.Key("differed 1")

package keys

// RetentionKey holds a wire.Retention in both stores. It belongs to one cluster, so no backup has it. Its name ends
// with the format's number.
var RetentionKey = Control.Key("retention 1")

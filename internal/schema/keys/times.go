package keys

// These are in the version store, and each holds a varint of microseconds since 1970. Backups leave them out.
var (
	// DueTimeKey has a time by which the store is known to have recorded every expiry and end that had come.
	DueTimeKey = Control.Key("due-time 1")
	// ClockResetKey has the version store's last wire.Point before picket reset-clock.
	ClockResetKey = Control.Key("clock-reset 1")
	// ReleasedKey has when a restored cluster began to serve. Until then, the cluster before it may have.
	ReleasedKey = Control.Key("released 1")
)

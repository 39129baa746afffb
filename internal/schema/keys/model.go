package keys

// ModelKey holds, in the permission store, the vector that a space's model gives a known text, as little-endian float32s.
// It goes with a backup, so a cluster that keeps the backup's vectors keeps their model.
func ModelKey(space string) []byte { return Control.Key("model 1/" + space) }

package keys

import "strconv"

// ModelKey holds, in the permission store, the vector that a space's model gives a known text, as little-endian float32s.
// It goes with a backup, so a cluster that keeps the backup's vectors keeps their model.
func ModelKey(space string) []byte { return Control.Key("model 1/" + space) }

// MinSimilarityKey holds, in the permission store, the cluster's min_similarity as a decimal number. It belongs to one
// space's model, so a restore under another model begins with the default.
func MinSimilarityKey(space string) []byte { return Control.Key("min-similarity 1/" + space) }

// ParseMinSimilarity returns 0 for an absent record.
func ParseMinSimilarity(value []byte) float32 {
	if len(value) == 0 {
		return 0
	}
	similarity, _ := strconv.ParseFloat(string(value), 32)
	return float32(similarity)
}

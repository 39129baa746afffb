package endpoint

import (
	"context"
	"slices"

	"larkmoor.example/picket/internal/schema/content"
)

// Probe ends every call. Its vector tells which model has answered, whatever name the service gives that.
// Clusters have that vector on record, so the text is a stored format.
const Probe = "Seven lanterns guide weary pilgrims across the frozen orchard."

// sameModel is the least similarity of two vectors of one text by one model. It leaves room for batching, other
// processors and quantised weights.
const sameModel = 0.95

// A Record returns the vector that the cluster's model gives Probe. If it knows none, it returns answered.
// storing says that other vectors of that answer are about to be stored.
type Record func(ctx context.Context, answered []float32, storing bool) ([]float32, error)

// OtherModel is in the message of a call that is refused for that.
const OtherModel = "answers with another model than the one that made the cluster's vectors"

var errOtherModel = &callError{lasting, OtherModel + ": serve that one again, or restore a backup into a new cluster with --embed-again"}

// checkModel takes the vector that a call has brought for Probe.
func (j *job) checkModel(ctx context.Context, answered []float32) error {
	known, err := j.record(ctx, answered, j.storing)
	if err == nil && similarity(known, answered) < sameModel {
		return errOtherModel
	}
	return err
}

// similarity is the cosine of two vectors, or 0 unless both are valid and equally long.
func similarity(a, b []float32) (cosine float32) {
	a, b = slices.Clone(a), slices.Clone(b)
	if len(a) != len(b) || content.Normalize(a, a) != nil || content.Normalize(b, b) != nil {
		return 0
	}
	for d := range a {
		cosine += a[d] * b[d]
	}
	return cosine
}

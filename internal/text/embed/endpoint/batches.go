package endpoint

import (
	"context"
	"slices"
	"time"
)

// Other services have lower limits than OpenAI's and don't publish them, and some models fail on one text every time.
// So a call that is refused is halved, until what is left is taken, or is that text.

// fewInputs is a number of texts whose refusal is too likely an accident to set a limit.
const fewInputs = 8

// A batchLimit is how many texts the service has been found to take beside Probe. It may be 0.
type batchLimit struct {
	texts int
	until time.Time
}

func (c *Client) mostBesideProbe() int {
	if limit := c.batchLimit.Load(); limit != nil && time.Now().Before(limit.until) {
		return limit.texts
	}
	return maxInputs
}

func (c *Client) limitBatches(texts int) {
	if texts < c.mostBesideProbe() {
		c.batchLimit.Store(&batchLimit{texts, time.Now().Add(limitsLastFor)})
	}
}

// fitInCall returns how many of the first inputs one call can take.
func (c *Client) fitInCall(inputs []string) (n int) {
	most := min(len(inputs), int(c.mostInputs.Load()), max(c.mostBesideProbe(), 1))
	for bytes := 0; n < most; n++ {
		if bytes += len(inputs[n]); bytes > maxCallBytes {
			break
		}
	}
	return n
}

// pace sets the size of later calls by how one has fared.
func (c *Client) pace(texts int, took time.Duration, failure *callError) {
	switch {
	case failure == nil && took < c.callTimeout/4 && 2*texts > int(c.mostInputs.Load()):
		c.mostInputs.Store(int32(min(2*texts, maxInputs)))
	case failure == nil || texts <= 1:
	case failure == errTooSlow && took >= c.callTimeout:
		c.mostInputs.Store(int32(max(texts/4, 1)))
	case failure.kind == limited: // the call may be more than a whole period's quota
		c.mostInputs.Store(int32(texts / 2))
	}
}

// embed sets the vectors of some inputs, but for those that the model can't embed.
func (j *job) embed(ctx context.Context, inputs []string, vectors [][]float32) error {
	_, err := j.embedInCalls(ctx, inputs, vectors, len(inputs))
	return err
}

// embedInCalls sends at most so many inputs at a time. It reports whether any was refused by itself.
func (j *job) embedInCalls(ctx context.Context, inputs []string, vectors [][]float32, most int) (anyRefused bool, _ error) {
	for len(inputs) > 0 {
		n := min(j.fitInCall(inputs), most)
		refused, err := j.embedInOneCall(ctx, inputs[:n], vectors[:n])
		if err != nil {
			return false, err
		}
		anyRefused, inputs, vectors = anyRefused || refused, inputs[n:], vectors[n:]
	}
	return anyRefused, nil
}

func (j *job) embedInOneCall(ctx context.Context, inputs []string, vectors [][]float32) (anyRefused bool, _ error) {
	err := j.callChecked(ctx, inputs, vectors)
	failure := failureOf(err)
	switch {
	case ctx.Err() != nil:
		return false, err
	case failure == errTooSlow && len(inputs) > 1:
		return j.embedInCalls(ctx, inputs, vectors, len(inputs)/2)
	case !failure.isRefusal():
		return false, err
	}
	if err := j.blameTexts(ctx, failure); err != nil {
		return false, err
	}
	if len(inputs) == 1 {
		return j.embedRefused(ctx, inputs[0], vectors)
	}
	anyRefused, err = j.embedInCalls(ctx, inputs, vectors, len(inputs)/2)
	if err == nil && !anyRefused && len(inputs) > fewInputs {
		j.limitBatches(len(inputs) / 2)
	}
	return anyRefused, err
}

// blameTexts returns nil if a refusal was about the call's texts, since the service takes Probe.
func (j *job) blameTexts(ctx context.Context, refused *callError) error {
	err := j.callChecked(ctx, nil, nil)
	if failureOf(err).isRefusal() {
		return refused
	}
	return err
}

// embedRefused deals with one input that was refused beside Probe. It reports whether it is refused by itself too.
func (j *job) embedRefused(ctx context.Context, input string, vector [][]float32) (refused bool, _ error) {
	err := j.callAlone(ctx, input, vector)
	failure := failureOf(err)
	if !failure.isRefusal() {
		return false, err
	}
	text := j.textOf(input)
	if failure.kind != tooLarge || len(text) < minInputBytes {
		return true, j.blameTexts(ctx, failure)
	}
	parts := appendParts(nil, text, len(text)*2/3)
	partVectors := make([][]float32, len(parts))
	if err := j.embed(ctx, j.prefixed(parts), partVectors); err != nil {
		return true, err
	}
	vector[0] = meanOf(partVectors, parts)
	return true, nil
}

// callChecked sets the inputs' vectors only if the cluster's model has made them.
func (j *job) callChecked(ctx context.Context, inputs []string, vectors [][]float32) error {
	if len(inputs) == 1 && j.mostBesideProbe() == 0 {
		return j.callAlone(ctx, inputs[0], vectors)
	}
	answers := make([][]float32, len(inputs)+1)
	err := j.callPatiently(ctx, append(slices.Clone(inputs), Probe), answers)
	if err == nil {
		copy(vectors, answers)
	}
	return err
}

// callAlone is callChecked for a service that may take only one input in a call. Probe follows in another.
func (j *job) callAlone(ctx context.Context, input string, vector [][]float32) error {
	answer := make([][]float32, 1)
	if err := j.callPatiently(ctx, []string{input}, answer); err != nil {
		return err
	}
	if err := j.callChecked(ctx, nil, nil); err != nil {
		return err
	}
	copy(vector, answer)
	if j.mostBesideProbe() > 0 && failureOf(j.callChecked(ctx, []string{Probe}, nil)).isRefusal() {
		j.limitBatches(0)
	}
	return nil
}

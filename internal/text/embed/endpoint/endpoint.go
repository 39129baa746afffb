// Package endpoint gets the vectors of texts from a service that has OpenAI's embeddings API.
//
// No error holds the key, a text, or the service's own words, which may repeat either.
package endpoint

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
	"unicode"
	"unicode/utf8"

	"golang.org/x/sync/errgroup"

	"larkmoor.example/picket/internal/base/outgoing"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

// The API takes 2,048 inputs and 300,000 tokens in a call, and 8,192 tokens in an input. No token is shorter than a
// byte, so counting bytes keeps within those, whatever the model. Fewer inputs keep each answer small.
const (
	maxInputs     = 256
	maxCallBytes  = 300_000 - len(Probe)
	maxInputBytes = 8000

	// minInputBytes is the length under which a text that is refused as too long is not split again.
	minInputBytes = 128
	// limitsLastFor is how long a limit that was learned is believed. The service may have restarted with another.
	limitsLastFor = 10 * time.Minute
	// parallelCalls are made for one list of texts.
	parallelCalls = 4
)

// A Client is safe for concurrent use. Its errors are refusals with the reason EmbeddingFailed.
type Client struct {
	config Config
	url    string
	space  embed.Space
	http   *http.Client
	record Record

	// omitted has the optional parameters that the service has turned out not to take.
	omitted atomic.Uint32
	// notBefore is the Unix time, in nanoseconds, until which the service has asked not to be called.
	notBefore atomic.Int64
	// failure is why the latest call failed, or nil.
	failure atomic.Pointer[callError]
	// mostInputs is how many a call takes now. It falls when the service is slow or limits the rate, and rises when it is quick.
	mostInputs  atomic.Int32
	batchLimit  atomic.Pointer[batchLimit]
	window      atomic.Pointer[window]
	callTimeout time.Duration
	paid        paidVectors
	outage      outage
	// isHoldingLoad says that a query's job is under way which outlasts its search.
	isHoldingLoad atomic.Bool
}

// New returns a client for a space that names its model. It makes no call.
func New(config Config, space embed.Space) (*Client, error) {
	target, err := config.target()
	if err != nil {
		return nil, err
	}
	transport := outgoing.NewTransport()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 256, 256
	c := &Client{config: config, url: target.String(), space: space, callTimeout: callTimeout, http: &http.Client{
		Transport: transport,
		// A redirect would send the text to a place that nobody has configured.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	c.mostInputs.Store(maxInputs)
	c.outage.patience, c.outage.begun = queryTimeout, make(chan struct{}, 1)
	return c, nil
}

// RecordModelIn must be called before any text is embedded.
func (c *Client) RecordModelIn(record Record) { c.record = record }

// Problem returns what is wrong with the key, or else with the latest call, or "".
func (c *Client) Problem() string {
	if _, err := c.config.key(); err != nil {
		return err.Error()
	}
	if failure := c.failure.Load(); failure != nil {
		return failure.Error()
	}
	if failure := c.outage.cause(); failure != nil {
		return failure.Error()
	}
	return ""
}

// Vectors returns the vectors to store for some texts, none of which may be empty. A text that is too long for the model
// gets the mean of its parts' vectors. One that the model can't embed, although it embeds others, gets nil.
func (c *Client) Vectors(ctx context.Context, texts []string) ([][]float32, error) {
	vectors, err := (&job{Client: c, storing: true, prefix: c.space.PassagePrefix}).run(ctx, texts)
	return vectors, refusalOf(err)
}

// A job embeds one list of texts.
type job struct {
	*Client
	storing bool
	// prefix begins each input that has a text, or a part of one.
	prefix string
	// retryUntil, if set, is when a failed call is no longer repeated. longCall, if set, replaces callTimeout.
	retryUntil time.Time
	longCall   time.Duration
	// inputs has all that was asked for, and vectors what has come for that.
	inputs  []string
	vectors [][]float32
}

func (j *job) run(ctx context.Context, texts []string) ([][]float32, error) {
	vectors, err := j.embedInParts(ctx, texts, func(string) int { return maxInputBytes - len(j.prefix) })
	if err == nil {
		j.paid.forget(j.inputs)
		return vectors, nil
	}
	j.paid.keep(j.inputs, j.vectors)
	if failure := failureOf(err); failure.isRefusal() {
		j.failure.Store(failure)
	}
	return nil, err
}

// embedInParts gives each text the mean of its parts, which have at most so many bytes.
func (j *job) embedInParts(ctx context.Context, texts []string, limit func(text string) int) ([][]float32, error) {
	var inputs []string
	firsts := make([]int, 0, len(texts)+1)
	for _, text := range texts {
		firsts, inputs = append(firsts, len(inputs)), appendParts(inputs, text, limit(text))
	}
	firsts = append(firsts, len(inputs))
	parts, err := j.embedWhole(ctx, j.prefixed(inputs))
	if err != nil {
		return nil, err
	}
	vectors := make([][]float32, len(texts))
	for i := range vectors {
		vectors[i] = meanOf(parts[firsts[i]:firsts[i+1]], inputs[firsts[i]:firsts[i+1]])
	}
	return vectors, nil
}

func (j *job) prefixed(texts []string) []string {
	inputs := make([]string, len(texts))
	for i, text := range texts {
		inputs[i] = j.prefix + text
	}
	return inputs
}

func (j *job) textOf(input string) string { return strings.TrimPrefix(input, j.prefix) }

// embedAll asks for the vectors that no failed job has left.
func (j *job) embedAll(ctx context.Context, all []string) ([][]float32, error) {
	vectors := make([][]float32, len(all))
	j.paid.recall(all, vectors)
	var inputs []string
	var places []int
	for i, v := range vectors {
		if v == nil {
			inputs, places = append(inputs, all[i]), append(places, i)
		}
	}
	got := make([][]float32, len(inputs))
	group, failed := errgroup.WithContext(context.Background()) // calls under way go on, since they are paid for
	group.SetLimit(parallelCalls)
	for next := 0; next < len(inputs); {
		start, end := next, next+j.fitInCall(inputs[next:])
		group.Go(func() error {
			if failed.Err() != nil {
				return nil
			}
			return j.embed(ctx, inputs[start:end], got[start:end])
		})
		next = end
	}
	err := group.Wait()
	for i, place := range places {
		vectors[place] = got[i]
	}
	j.inputs, j.vectors = append(j.inputs, all...), append(j.vectors, vectors...)
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) && slices.ContainsFunc(got, func(v []float32) bool { return v != nil }) {
		return nil, errUnfinished
	}
	return vectors, err
}

// appendParts appends a text in parts of at most so many bytes, cut at spaces where it has them.
func appendParts(parts []string, text string, limit int) []string {
	if len(text) <= limit {
		return append(parts, text)
	}
	if text = strings.TrimSpace(text); len(text) <= limit {
		return append(parts, cmp.Or(text, " "))
	}
	cut := len(text) / 2
	if space := strings.LastIndexFunc(text[:cut], unicode.IsSpace); space > cut*3/4 {
		cut = space
	}
	for !utf8.RuneStart(text[cut]) {
		cut--
	}
	return appendParts(appendParts(parts, text[:cut], limit), text[cut:], limit)
}

// meanOf weighs the directions of valid vectors by the lengths of their texts, and is nil if any of them is.
// It may change the vectors.
func meanOf(vectors [][]float32, texts []string) []float32 {
	if len(vectors) == 1 {
		return vectors[0]
	}
	if slices.ContainsFunc(vectors, func(v []float32) bool { return v == nil }) {
		return nil
	}
	mean := make([]float32, len(vectors[0]))
	for i, v := range vectors {
		_ = content.Normalize(v, v) // it is valid
		for d, x := range v {
			mean[d] += x * float32(len(texts[i]))
		}
	}
	if content.Normalize(mean, mean) != nil { // the parts cancelled each other
		return vectors[0]
	}
	return mean
}

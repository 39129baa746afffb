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

	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

// The API takes 2,048 inputs and 300,000 tokens in a call, and 8,192 tokens in an input. No token is shorter than a
// byte, so counting bytes keeps within those, whatever the model. Fewer inputs keep each answer small.
const (
	maxInputs     = 256
	maxCallBytes  = 300_000
	maxInputBytes = 8000

	// minInputBytes is the length under which a text that is refused as too long is not split again.
	minInputBytes = 128
	// fewInputs is a number that any service takes. A larger call that is refused without a known reason is halved.
	fewInputs = 8
	// parallelCalls are made for one list of texts.
	parallelCalls = 4
)

// A Client is safe for concurrent use. Its errors are refusals with the reason EmbeddingFailed.
type Client struct {
	config Config
	url    string
	space  embed.Space
	http   *http.Client

	// omitted has the optional parameters that the service has turned out not to take.
	omitted atomic.Uint32
	// notBefore is the Unix time, in nanoseconds, until which the service has asked not to be called.
	notBefore atomic.Int64
	// failure is why the latest call failed, or nil.
	failure atomic.Pointer[callError]
	// mostInputs is how many a call takes now. It falls when the service is slow or limits the rate, and rises when it is quick.
	mostInputs  atomic.Int32
	callTimeout time.Duration
	paid        paidVectors
}

// New returns a client for a space that names its model. It makes no call.
func New(config Config, space embed.Space) (*Client, error) {
	target, err := config.target()
	if err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost = 256, 256
	c := &Client{config: config, url: target.String(), space: space, callTimeout: callTimeout, http: &http.Client{
		Transport: transport,
		// A redirect would send the text to a place that nobody has configured.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
	c.mostInputs.Store(maxInputs)
	return c, nil
}

// Problem returns what is wrong with the key, or else with the latest call, or "".
func (c *Client) Problem() string {
	if _, err := c.config.key(); err != nil {
		return err.Error()
	}
	if failure := c.failure.Load(); failure != nil {
		return failure.Error()
	}
	return ""
}

// Vectors returns a valid vector for each text, none of which may be empty. A text that is too long for the model
// gets the mean of its parts' vectors.
func (c *Client) Vectors(ctx context.Context, texts []string) ([][]float32, error) {
	var inputs []string
	firsts := make([]int, 0, len(texts)+1)
	for _, text := range texts {
		firsts, inputs = append(firsts, len(inputs)), appendParts(inputs, text, maxInputBytes)
	}
	firsts = append(firsts, len(inputs))

	parts := make([][]float32, len(inputs))
	c.paid.recall(inputs, parts)
	if err := c.embedMissing(ctx, inputs, parts); err != nil {
		c.paid.keep(inputs, parts)
		return nil, refusalOf(err)
	}
	c.paid.forget(inputs)
	vectors := make([][]float32, len(texts))
	for i := range vectors {
		vectors[i] = meanOf(parts[firsts[i]:firsts[i+1]], inputs[firsts[i]:firsts[i+1]])
	}
	return vectors, nil
}

// embedMissing sets the vectors that are nil. If it fails, it has set those that came.
func (c *Client) embedMissing(ctx context.Context, all []string, vectors [][]float32) error {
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
		start, end := next, next+c.fitInCall(inputs[next:])
		group.Go(func() error {
			if failed.Err() != nil {
				return nil
			}
			return c.embed(ctx, inputs[start:end], got[start:end])
		})
		next = end
	}
	err := group.Wait()
	for i, place := range places {
		vectors[place] = got[i]
	}
	if failure, ok := errors.AsType[*callError](err); ok && failure.kind == tooLarge {
		c.failure.Store(failure)
	}
	if err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) && slices.ContainsFunc(got, func(v []float32) bool { return v != nil }) {
		return errUnfinished
	}
	return err
}

// fitInCall returns how many of the first inputs one call can take.
func (c *Client) fitInCall(inputs []string) (n int) {
	most := min(len(inputs), int(c.mostInputs.Load()))
	for bytes := 0; n < most; n++ {
		if bytes += len(inputs[n]); bytes > maxCallBytes {
			break
		}
	}
	return n
}

// pace sets the size of later calls by how one has fared.
func (c *Client) pace(inputs int, took time.Duration, failure *callError) {
	switch {
	case failure == nil && took < c.callTimeout/4 && 2*inputs > int(c.mostInputs.Load()):
		c.mostInputs.Store(int32(min(2*inputs, maxInputs)))
	case failure == nil || inputs == 1:
	case failure == errTooSlow && took >= c.callTimeout:
		c.mostInputs.Store(int32(max(inputs/4, 1)))
	case failure.kind == limited: // the call may be more than a whole period's quota
		c.mostInputs.Store(int32(inputs / 2))
	}
}

// embed sets the vectors of some inputs. Other services have lower limits than OpenAI's and don't publish them, so it
// halves whatever is refused as too large, or takes too long.
func (c *Client) embed(ctx context.Context, inputs []string, vectors [][]float32) error {
	if n := c.fitInCall(inputs); n < len(inputs) {
		return c.embedInTwo(ctx, inputs, vectors, n)
	}
	err := c.callPatiently(ctx, inputs, vectors)
	failure, ok := errors.AsType[*callError](err)
	switch {
	case !ok || ctx.Err() != nil:
		return err
	case len(inputs) > 1 && (failure.kind == tooLarge || failure == errTooSlow), len(inputs) > fewInputs && failure.kind == unexplained:
		return c.embedInTwo(ctx, inputs, vectors, len(inputs)/2)
	case failure.kind != tooLarge:
		return err
	}
	if len(inputs[0]) < minInputBytes {
		return err
	}
	parts := appendParts(nil, inputs[0], len(inputs[0])*2/3)
	partVectors := make([][]float32, len(parts))
	if err := c.embed(ctx, parts, partVectors); err != nil {
		return err
	}
	vectors[0] = meanOf(partVectors, parts)
	return nil
}

func (c *Client) embedInTwo(ctx context.Context, inputs []string, vectors [][]float32, cut int) error {
	if err := c.embed(ctx, inputs[:cut], vectors[:cut]); err != nil {
		return err
	}
	return c.embed(ctx, inputs[cut:], vectors[cut:])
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

// meanOf weighs the directions of valid vectors by the lengths of their texts. It may change the vectors.
func meanOf(vectors [][]float32, texts []string) []float32 {
	if len(vectors) == 1 {
		return vectors[0]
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

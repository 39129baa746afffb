package endpoint

import (
	"bytes"
	"cmp"
	"context"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/cenkalti/backoff/v5"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/text/embed"
)

const (
	// callTimeout bounds one call, and retryFor the time in which a failed one is made again.
	callTimeout, retryFor = time.Minute, 30 * time.Second
	// The pauses between those calls double from the first to the longest.
	firstRetryPause, longestRetryPause = 100 * time.Millisecond, 2 * time.Second
	// crashesOfABadText is how often a call must crash, while Probe does not, before its texts are blamed.
	crashesOfABadText = 3
	// An answer may have so many bytes for each number in it, and so many besides.
	bytesPerNumber, otherBytes = 64, 64 << 10
)

// The parameters that some services and models refuse. A call that leaves them out asks for the same vectors.
const (
	dimensionsParameter = 1 << iota
	encodingParameter
)

type request struct {
	Model          string   `json:"model"`
	Input          []string `json:"input"`
	Dimensions     int      `json:"dimensions,omitempty"`
	EncodingFormat string   `json:"encoding_format,omitempty"`
}

type response struct {
	Data []struct {
		// Index is left out by some services where it is 0.
		Index     int    `json:"index"`
		Embedding vector `json:"embedding"`
	} `json:"data"`
}

// A vector is a list of numbers, or base64 of little-endian float32s. Some services ignore which was asked for.
type vector []float32

func (v *vector) UnmarshalJSON(data []byte) error {
	var encoded string
	if json.Unmarshal(data, &encoded) != nil {
		if bytes.Contains(data, []byte("null")) { // which stands for NaN, and would be read as zero
			return errors.New("null")
		}
		return json.Unmarshal(data, (*[]float32)(v))
	}
	raw, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(raw)%4 != 0 {
		return errors.New("not base64 of float32s")
	}
	*v = make(vector, len(raw)/4)
	_, err = binary.Decode(raw, binary.LittleEndian, []float32(*v))
	return err
}

// callPatiently repeats a call while its failure may pass. If its last input is Probe, it checks the model.
func (j *job) callPatiently(ctx context.Context, inputs []string, vectors [][]float32) error {
	giveUp := time.Now().Add(retryFor)
	if deadline, ok := ctx.Deadline(); ok && deadline.Before(giveUp) {
		giveUp = deadline
	}
	if !j.retryUntil.IsZero() && j.retryUntil.Before(giveUp) {
		giveUp = j.retryUntil
	}
	pauses := backoff.NewExponentialBackOff()
	pauses.InitialInterval, pauses.Multiplier, pauses.MaxInterval = firstRetryPause, 2, longestRetryPause
	timeLeft := max(time.Until(giveUp), 1) // zero would mean no limit
	texts, crashes := len(inputs), 0
	isProbed := inputs[texts-1] == Probe
	if isProbed {
		texts--
	}
	_, err := backoff.Retry(ctx, func() (none struct{}, err error) {
		if err := j.awaitTurn(ctx, giveUp); err != nil {
			return none, backoff.Permanent(err)
		}
		began := time.Now()
		failure := j.negotiate(ctx, inputs, vectors)
		j.pace(texts, time.Since(began), failure)
		if failure == nil && isProbed {
			err := j.checkModel(ctx, vectors[texts])
			if failure = failureOf(err); failure == nil && err != nil {
				return none, backoff.Permanent(err)
			}
		}
		if !errors.Is(ctx.Err(), context.Canceled) && !failure.isRefusal() {
			j.failure.Store(failure)
		}
		if failure.isCrash() && texts > 0 && j.negotiate(ctx, []string{Probe}, make([][]float32, 1)) == nil {
			crashes++
		}
		switch {
		case failure == nil:
			return none, nil
		case crashes == crashesOfABadText:
			failure = &callError{unexplained, failure.what}
		case failure == errTooSlow && texts > 1: // fewer may do
		case failure.kind == passing || failure.kind == limited:
			return none, failure
		}
		return none, backoff.Permanent(failure)
	}, backoff.WithBackOff(pauses), backoff.WithMaxElapsedTime(timeLeft))
	return err
}

// awaitTurn waits for as long as the service has asked, or fails at once if that is too long.
func (c *Client) awaitTurn(ctx context.Context, giveUp time.Time) error {
	until := time.Unix(0, c.notBefore.Load())
	wait := time.Until(until)
	if wait > 0 && until.After(giveUp) {
		return &callError{limited, fmt.Sprintf("has asked for a pause of another %v", wait.Round(time.Second))}
	}
	if wait > 0 {
		clock.Sleep(ctx, wait)
	}
	return ctx.Err()
}

// negotiate makes a call, and again without any optional parameter that the service objects to.
func (j *job) negotiate(ctx context.Context, inputs []string, vectors [][]float32) *callError {
	for omitted := j.omitted.Load(); ; {
		began := time.Now()
		failure, objected := j.call(ctx, cmp.Or(j.longCall, j.callTimeout), inputs, vectors, omitted)
		if failure == nil {
			j.omitted.Or(omitted)
			j.outage.noteAnswer(began)
		}
		if objected&^omitted == 0 {
			return failure
		}
		omitted |= objected
	}
}

// call asks once. If that fails, it also returns the optional parameters that the service's error mentions.
func (c *Client) call(
	ctx context.Context, timeout time.Duration, inputs []string, vectors [][]float32, omitted uint32,
) (failure *callError, objected uint32) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	req, err := c.newRequest(ctx, inputs, omitted)
	if err != nil {
		return &callError{lasting, "can't be called: " + err.Error()}, 0
	}
	resp, err := c.http.Do(req)
	if err != nil {
		return transportFailure(err), 0
	}
	defer resp.Body.Close()
	limit := otherBytes + len(inputs)*embed.MaxDimensions*bytesPerNumber
	body, err := io.ReadAll(io.LimitReader(resp.Body, int64(limit)))
	if err != nil {
		return transportFailure(err), 0
	}
	if resp.StatusCode != http.StatusOK {
		failure, objected = statusFailure(resp.StatusCode, body)
		if wait := retryAfter(resp.Header); wait > 0 && (failure.kind == passing || failure.kind == limited) {
			c.notBefore.Store(time.Now().Add(wait).UnixNano())
		}
		return failure, objected
	}
	return c.decode(body, vectors), 0
}

func (c *Client) newRequest(ctx context.Context, inputs []string, omitted uint32) (*http.Request, error) {
	key, err := c.config.key()
	if err != nil {
		return nil, err
	}
	ask := request{Model: c.space.Model, Input: inputs}
	if omitted&dimensionsParameter == 0 {
		ask.Dimensions = c.space.Dimensions
	}
	if omitted&encodingParameter == 0 {
		ask.EncodingFormat = "base64"
	}
	body, err := json.Marshal(ask)
	if err != nil {
		return nil, err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPost, c.url, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	req.Header.Set("Content-Type", "application/json")
	if key != "" {
		req.Header.Set("Authorization", "Bearer "+key)
	}
	// Azure's versioned API takes only a JWT as a bearer token, and its own keys in this header.
	if key != "" && req.URL.Query().Has("api-version") && strings.Count(key, ".") != 2 {
		req.Header.Set("Api-Key", key)
	}
	return req, nil
}

// decode sets one valid vector for each input, or none. The answer's order is given by its indexes.
func (c *Client) decode(body []byte, vectors [][]float32) *callError {
	var answer response
	if json.Unmarshal(body, &answer) != nil {
		return &callError{unexplained, "answered with something other than a list of vectors of numbers"}
	}
	if len(answer.Data) != len(vectors) {
		return &callError{unexplained, fmt.Sprintf("answered with %d vectors for %d texts", len(answer.Data), len(vectors))}
	}
	sound := make([][]float32, len(vectors))
	for _, item := range answer.Data {
		if item.Index < 0 || item.Index >= len(sound) || sound[item.Index] != nil {
			return &callError{lasting, "answered with an index that is missing, repeated or out of range"}
		}
		if err := content.CheckLength(item.Embedding, c.space.Dimensions); err != nil {
			return &callError{lasting, fmt.Sprintf("answered for the model %s, and %v", c.space.Model, err)}
		}
		if err := content.CheckVector(item.Embedding); err != nil {
			return &callError{unexplained, "answered, and " + err.Error()}
		}
		sound[item.Index] = item.Embedding
	}
	copy(vectors, sound)
	return nil
}

package endpoint

import (
	"context"
	"math"
	"strings"
	"time"
)

// Some services cut a text at the model's window, and say nothing. A text was cut if more words after it don't move
// its vector. That test doubles the text's cost, so it is spared for texts with fewer bytes than the window is known
// to have tokens.

const (
	// unmoved is the similarity above which added words count as unread. A wrong verdict of that only splits a text.
	unmoved = 0.99
	// sequel is unlike any text that it follows.
	sequel = " Purple walruses juggle mangoes while comets rehearse opera beneath volcanic libraries."
	// filler has one word, and so at least one token, in every two bytes.
	filler = "a b c d e f g h i j k l m n o p "
)

// A window is what is known of how much of a text the service reads.
type window struct {
	// tokens is a number that it reads. isSettled says that trying twice as many would tell no more.
	tokens    int
	isSettled bool
	until     time.Time
}

// withSequel adds about half as much again.
func withSequel(text string) string {
	return text + strings.Repeat(sequel, 1+len(text)/2/len(sequel))
}

// surelyRead returns a length in bytes up to which the service cuts no text. It learns no more than a text of so many
// bytes needs.
func (j *job) surelyRead(ctx context.Context, bytes int) (int, error) {
	for {
		w := j.window.Load()
		if w == nil || time.Now().After(w.until) {
			w = &window{tokens: minInputBytes, until: time.Now().Add(limitsLastFor)}
		}
		if w.isSettled || w.tokens >= bytes {
			return w.tokens, nil
		}
		wider, err := j.tryWider(ctx, *w)
		if err != nil {
			return 0, err
		}
		j.window.Store(&wider)
	}
}

// tryWider finds out whether the service reads twice as many tokens.
func (j *job) tryWider(ctx context.Context, w window) (window, error) {
	text := strings.Repeat(filler, 4*w.tokens/len(filler))
	var vectors [2][]float32
	for i, input := range []string{withSequel(text), text} {
		err := j.callChecked(ctx, []string{input}, vectors[i:i+1])
		if failureOf(err).isRefusal() {
			err = j.callAlone(ctx, input, vectors[i:i+1])
		}
		switch failure := failureOf(err); {
		case failure.isRefusal(): // a service that refuses long texts doesn't cut them
			w.tokens, w.isSettled = math.MaxInt, true
			return w, j.blameTexts(ctx, failure)
		case failure == errTooSlow && ctx.Err() == nil:
			w.isSettled = true
			return w, nil
		case err != nil:
			return w, err
		}
	}
	if similarity(vectors[0], vectors[1]) <= unmoved {
		w.tokens *= 2
		return w, nil
	}
	w.isSettled = true
	err := j.embed(ctx, []string{sequel}, vectors[:1])
	if similarity(vectors[0], vectors[1]) > unmoved { // the model doesn't tell even these two apart, so that shows no cut
		w.tokens = math.MaxInt
	}
	return w, err
}

// embedWhole returns a vector for each input to which all of it has contributed, or nil if the model gives none.
func (j *job) embedWhole(ctx context.Context, inputs []string) ([][]float32, error) {
	longest := 0
	for _, input := range inputs {
		longest = max(longest, len(input))
	}
	read, err := j.surelyRead(ctx, longest)
	if err != nil {
		return nil, err
	}
	var doubted []int
	asked := inputs[:len(inputs):len(inputs)]
	for i, input := range inputs {
		if len(input) > read && len(j.textOf(input)) > minInputBytes/2 { // beside a long prefix, no split would help
			doubted, asked = append(doubted, i), append(asked, withSequel(input))
		}
	}
	vectors, err := j.embedAll(ctx, asked)
	if err != nil {
		return nil, err
	}
	var cut []int
	var cutTexts []string
	for n, i := range doubted {
		if similarity(vectors[i], vectors[len(inputs)+n]) > unmoved {
			cut, cutTexts = append(cut, i), append(cutTexts, j.textOf(inputs[i]))
		}
	}
	if len(cut) == 0 {
		return vectors[:len(inputs)], nil
	}
	means, err := j.embedInParts(ctx, cutTexts, func(text string) int { return len(text) * 2 / 3 })
	for n, mean := range means {
		vectors[cut[n]] = mean
	}
	return vectors[:len(inputs)], err
}

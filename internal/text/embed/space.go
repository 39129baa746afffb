package embed

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"
)

// maxModelName keeps a Space short enough for nodes to name it when they connect.
const maxModelName = 128

// maxName is the most that a handshake has room for, and maxPrefix leaves a model's window room for the text.
const maxName, maxPrefix = 255, 512

// A Space says which vectors a cluster holds. Vectors of different spaces can't be compared, so it never changes.
type Space struct {
	Dimensions int `json:"dimensions"`
	// Model names what makes the vectors. It may be empty if clients bring their own.
	Model string `json:"model,omitempty"`
	// QueryPrefix and PassagePrefix go before each text that the model is sent, as its makers ask.
	QueryPrefix   string `json:"query_prefix,omitempty"`
	PassagePrefix string `json:"passage_prefix,omitempty"`
}

// DefaultSpace is that of the hashed embedding.
var DefaultSpace = Space{Dimensions: DefaultDimensions}

// WithDefaults gives a zero Space the default dimensions.
func (s Space) WithDefaults() Space {
	s.Dimensions = cmp.Or(s.Dimensions, DefaultDimensions)
	return s
}

// IsHashed reports whether text without a vector gets the hashed embedding.
func (s Space) IsHashed() bool { return s.WithDefaults() == DefaultSpace }

// Check returns an error unless a cluster can have this space.
func (s Space) Check() error {
	switch {
	case s.Dimensions < 1 || s.Dimensions > MaxDimensions:
		return fmt.Errorf("vectors have from 1 to %d dimensions, not %d", MaxDimensions, s.Dimensions)
	case len(s.Model) > maxModelName:
		return fmt.Errorf("the embedding model's name has %d bytes; the limit is %d", len(s.Model), maxModelName)
	case strings.ContainsFunc(s.Model, unicode.IsControl) || s.Model != strings.TrimSpace(s.Model):
		return errors.New("the embedding model's name holds a control character, or begins or ends with a space")
	case s.hasPrefixes() && s.Model == "":
		return errors.New("a query or passage prefix needs the name of an embedding model")
	case max(len(s.QueryPrefix), len(s.PassagePrefix)) > maxPrefix || !utf8.ValidString(s.QueryPrefix) || !utf8.ValidString(s.PassagePrefix):
		return fmt.Errorf("a query or passage prefix is up to %d bytes of UTF-8", maxPrefix)
	}
	return nil
}

func (s Space) hasPrefixes() bool { return s.QueryPrefix != "" || s.PassagePrefix != "" }

// String describes the space for messages, and is different for different spaces.
func (s Space) String() string {
	switch s = s.WithDefaults(); {
	case s.IsHashed():
		return fmt.Sprintf("%d dimensions with the built-in embedding", s.Dimensions)
	case s.Model == "":
		return fmt.Sprintf("%d dimensions", s.Dimensions)
	}
	name := fmt.Sprintf("%d dimensions from the model %s", s.Dimensions, s.Model)
	if !s.hasPrefixes() {
		return name
	}
	prefixes := fmt.Sprintf(", with the query prefix %q and the passage prefix %q", s.QueryPrefix, s.PassagePrefix)
	if len(name)+len(prefixes) > maxName {
		hash := sha256.Sum256([]byte(prefixes))
		prefixes = fmt.Sprintf(", with prefixes whose hash is %x", hash[:8])
	}
	return name + prefixes
}

// Flags returns the flags of picket init that give a cluster this space.
func (s Space) Flags() string {
	flags := fmt.Sprint("--dimensions ", s.WithDefaults().Dimensions)
	if s.Model != "" {
		flags += fmt.Sprintf(" --embedding-model %q", s.Model)
	}
	if s.hasPrefixes() {
		flags += " --query-prefix " + quoteForShell(s.QueryPrefix) + " --passage-prefix " + quoteForShell(s.PassagePrefix)
	}
	return flags
}

// quoteForShell keeps the line breaks that some prefixes have.
func quoteForShell(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }

// HasWords reports whether a text is worth embedding. A retracted chunk that has none is recognised by all of its
// bytes, which a vector would change.
func HasWords(text string) bool {
	return strings.ContainsFunc(text, func(r rune) bool { return unicode.IsLetter(r) || unicode.IsNumber(r) })
}

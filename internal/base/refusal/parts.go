package refusal

import (
	"strings"

	"connectrpc.com/connect"
)

// inSmallerParts ends the refusal of too large a write. Every release has had these words, and no reason of its own.
const inSmallerParts = "of records: send it in smaller parts"

// ChangesTooMuch refuses a write whose effect would exceed some bytes, however small its request is.
func ChangesTooMuch(limit int) error {
	return Invalid("the write would change more than %d MiB %s", limit>>20, inSmallerParts)
}

// NeedsParts reports whether a write was refused as a whole, and may pass in parts.
func NeedsParts(err error) bool {
	return ReasonOf(err) == TooManyWalls || connect.CodeOf(err) == connect.CodeInvalidArgument && strings.Contains(err.Error(), inSmallerParts)
}

// InHalves sends some items in order, and halves a batch for as long as it NeedsParts.
func InHalves[T any](batch []T, send func([]T) error) error {
	err := send(batch)
	if !NeedsParts(err) || len(batch) < 2 {
		return err
	}
	if err := InHalves(batch[:len(batch)/2], send); err != nil {
		return err
	}
	return InHalves(batch[len(batch)/2:], send)
}

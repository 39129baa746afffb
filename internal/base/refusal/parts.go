package refusal

// InHalves sends some items in order, and halves a batch for as long as it is refused with TooManyWalls.
func InHalves[T any](batch []T, send func([]T) error) error {
	err := send(batch)
	if ReasonOf(err) != TooManyWalls || len(batch) < 2 {
		return err
	}
	if err := InHalves(batch[:len(batch)/2], send); err != nil {
		return err
	}
	return InHalves(batch[len(batch)/2:], send)
}

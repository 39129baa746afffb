package admission

import "context"

// PartBytes is about what a message, or an item of a list, takes once it is decoded.
const PartBytes = 200

// TicketKey is the key of a request's ticket in its context.
type TicketKey struct{}

// ChargeParts is Ticket.Charge for what a body is about to be decoded into. It does nothing outside of a request.
func ChargeParts(ctx context.Context, parts int) error {
	t, ok := ctx.Value(TicketKey{}).(*Ticket)
	if !ok {
		return nil
	}
	if err := t.Charge(parts * PartBytes); err != nil {
		return err
	}
	t.lane.mu.Lock()
	defer t.lane.mu.Unlock()
	t.decoded += parts * PartBytes
	return nil
}

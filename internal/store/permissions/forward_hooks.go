package permissions

import picketv1 "larkmoor.example/picket/gen/picket/v1"

func (w *writer) handBack(s *slot, _ *picketv1.PermissionChange, _ string) *slot { return s }

func (w *writer) forwardChange(change *picketv1.PermissionChange, _, after *slot, e edit) bool {
	return w.forward(change, after, e)
}

package calls

import (
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
)

// IgnoresUnknownFields reports whether a binary request of some type is served without the fields that this release
// doesn't know, as protobuf clients expect. That is so only in the lanes that take no write, since a write's
// unknown field may be the condition on its grant.
func IgnoresUnknownFields(request protoreflect.MessageDescriptor) bool {
	return lenientRequests()[request.FullName()]
}

var lenientRequests = sync.OnceValue(func() map[protoreflect.FullName]bool {
	lenient := map[protoreflect.FullName]bool{}
	for procedure, call := range table {
		name := protoreflect.FullName(strings.ReplaceAll(strings.TrimPrefix(procedure, "/"), "/", "."))
		found, _ := protoregistry.GlobalFiles.FindDescriptorByName(name) // MCP and SCIM have no descriptor
		if method, ok := found.(protoreflect.MethodDescriptor); ok && (call.Lane == Reads || call.Lane == Queries) {
			lenient[method.Input().FullName()] = true
		}
	}
	return lenient
})

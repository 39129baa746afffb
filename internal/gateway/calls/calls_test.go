package calls

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	"larkmoor.example/picket/internal/gateway/credential"
)

// methods returns all of the API's, by procedure.
func methods() map[string]protoreflect.MethodDescriptor {
	all := map[string]protoreflect.MethodDescriptor{}
	protoregistry.GlobalFiles.RangeFilesByPackage("picket.v1", func(file protoreflect.FileDescriptor) bool {
		for s := range file.Services().Len() {
			service := file.Services().Get(s)
			for m := range service.Methods().Len() {
				method := service.Methods().Get(m)
				all[fmt.Sprintf("/%s/%s", service.FullName(), method.Name())] = method
			}
		}
		return true
	})
	return all
}

func TestEachCallHasOneRow(t *testing.T) {
	served := append(slices.Collect(maps.Keys(methods())), credential.MCPPath, credential.SCIMPath)
	require.ElementsMatch(t, served, slices.Collect(maps.Keys(table)))
}

// hasText reports whether a message can hold a chunk's text.
func hasText(message protoreflect.MessageDescriptor, seen map[protoreflect.FullName]bool) bool {
	if message.Fields().ByName("text") != nil {
		return true
	}
	seen[message.FullName()] = true
	for i := range message.Fields().Len() {
		if inner := message.Fields().Get(i).Message(); inner != nil && !seen[inner.FullName()] && hasText(inner, seen) {
			return true
		}
	}
	return false
}

// neverFilled lists the calls that share a message with FetchDocuments, and leave its content out.
var neverFilled = []protoreflect.Name{"ListDocuments", "DescribeDocuments"}

func TestRowsAgreeWithTheirMessages(t *testing.T) {
	for procedure, method := range methods() {
		call, request, response := Of(procedure), method.Input().Fields(), method.Output().Fields()
		require.False(t, method.IsStreamingClient() || method.IsStreamingServer(), "%s would pass no interceptor", procedure)
		givesText := hasText(method.Output(), map[protoreflect.FullName]bool{}) && !slices.Contains(neverFilled, method.Name())
		require.Equal(t, givesText, call.Is(GivesText), procedure)
		require.True(t, call.Is(Recorded) || !call.Is(GivesText|ForUser), "%s must be recorded", procedure)
		if slices.Equal(call.Scopes, search) {
			require.True(t, call.Is(ForUser), "staff could call %s as anybody", procedure)
		}
		mayWrite := request.ByName("request_id") != nil || response.ByName("token") != nil || call.Is(Restricts|Seals)
		require.False(t, mayWrite && IgnoresUnknownFields(method.Input()), "%s would drop a newer client's condition", procedure)
		if call.Is(ForUser) {
			require.True(t, IgnoresUnknownFields(method.Input()), procedure)
			require.NotNil(t, request.ByName("user"), procedure)
		}
		if call.Is(WritesPermissions | WritesVersions) {
			require.NotNil(t, request.ByName("request_id"), procedure)
			require.NotNil(t, response.ByName("token"), procedure)
		}
	}
}

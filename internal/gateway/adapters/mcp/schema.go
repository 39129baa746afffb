package mcp

import (
	"context"
	"encoding/json"
	"maps"
	"reflect"
	"slices"

	"github.com/google/jsonschema-go/jsonschema"
	sdk "github.com/modelcontextprotocol/go-sdk/mcp"
)

// schemaOf returns the schema of a tool's input or output.
func schemaOf[T any]() *jsonschema.Schema {
	ofMode := &jsonschema.Schema{Type: "string"}
	for _, name := range slices.Sorted(maps.Keys(modes)) {
		ofMode.Enum = append(ofMode.Enum, string(name))
	}
	schema, err := jsonschema.For[T](&jsonschema.ForOptions{TypeSchemas: map[reflect.Type]*jsonschema.Schema{reflect.TypeFor[mode](): ofMode}})
	if err != nil {
		panic(err) // the types are fixed
	}
	withOneType(schema)
	return schema
}

// withOneType takes "null" from the types of slices and pointers, since some models' hosts refuse a list of types.
func withOneType(schema *jsonschema.Schema) {
	if schema == nil {
		return
	}
	if types := slices.DeleteFunc(schema.Types, func(name string) bool { return name == "null" }); len(types) == 1 {
		schema.Type, schema.Types = types[0], nil
	}
	withOneType(schema.Items)
	withOneType(schema.AdditionalProperties)
	for _, property := range schema.Properties {
		withOneType(property)
	}
}

// dropNullArguments takes null for an argument that was left out, as many models mean it. The schemas can't say so.
func dropNullArguments(next sdk.MethodHandler) sdk.MethodHandler {
	return func(ctx context.Context, method string, req sdk.Request) (sdk.Result, error) {
		var arguments map[string]json.RawMessage
		if call, ok := req.(*sdk.CallToolRequest); ok && call.Params != nil && json.Unmarshal(call.Params.Arguments, &arguments) == nil {
			maps.DeleteFunc(arguments, func(_ string, value json.RawMessage) bool { return string(value) == "null" })
			call.Params.Arguments, _ = json.Marshal(arguments) // they came from JSON
		}
		return next(ctx, method, req)
	}
}

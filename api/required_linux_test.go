package api_test

import (
	"maps"
	"net/http"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"
	"github.com/pb33f/libopenapi-validator/paths"
	"github.com/pb33f/libopenapi/datamodel/high/base"
	v3 "github.com/pb33f/libopenapi/datamodel/high/v3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func bodySchema(operation *v3.Operation) *base.SchemaProxy {
	if operation.RequestBody == nil || operation.RequestBody.Content.GetOrZero("application/json") == nil {
		return nil
	}
	return operation.RequestBody.Content.GetOrZero("application/json").Schema
}

// eachObject visits the objects that a schema describes, each with its part of value, or nil if value has none.
func eachObject(proxy *base.SchemaProxy, value any, visit func(name string, schema *base.Schema, object map[string]any)) {
	schema := proxy.Schema()
	if schema.Items != nil {
		items, _ := value.([]any)
		eachObject(schema.Items.A, append(items, nil)[0], visit)
	}
	object, _ := value.(map[string]any)
	visit(proxy.GetReference(), schema, object)
	for name, property := range schema.Properties.FromOldest() {
		eachObject(property, object[name], visit)
	}
}

// withoutEachRequired sends a good request without each required member that has not been tried yet. Each must be refused.
func (s *server) withoutEachRequired(t *testing.T, key, route string, body any) {
	t.Helper()
	request := s.request(t, key, route, body)
	item, _, _ := paths.FindPath(request, s.model, nil)
	operation := map[string]*v3.Operation{http.MethodPost: item.Post, http.MethodPut: item.Put, http.MethodPatch: item.Patch}[request.Method]
	if body == nil || operation == nil || bodySchema(operation) == nil {
		return
	}
	var whole any
	require.NoError(t, json.UnmarshalRead(request.Body, &whole))
	eachObject(bodySchema(operation), whole, func(name string, schema *base.Schema, object map[string]any) {
		for _, member := range schema.Required {
			if value, given := object[member]; given && !s.omitted[name+"/"+member] {
				s.omitted[name+"/"+member] = true
				delete(object, member)
				got := s.send(t, s.request(t, key, route, whole))
				assert.True(t, got.status/100 == 4, "%s without %s/%s: %s", route, name, member, got.body)
				object[member] = value
			}
		}
	})
}

func (s *server) everyRequiredMemberWasOmitted(t *testing.T) {
	required := map[string]bool{}
	s.eachOperation(func(_ string, operation *v3.Operation) {
		if body := bodySchema(operation); body != nil {
			eachObject(body, nil, func(name string, schema *base.Schema, _ map[string]any) {
				for _, member := range schema.Required {
					required[name+"/"+member] = true
				}
			})
		}
	})
	assert.Equal(t, slices.Sorted(maps.Keys(required)), slices.Sorted(maps.Keys(s.omitted)))
}

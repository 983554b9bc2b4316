package httpapi

import (
	"encoding"
	"fmt"
	"maps"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"nerova.example/ledger/internal/gateway"
)

// element is any object of the description, with the members that the tests compare.
type element struct {
	Reference   string `yaml:"$ref"`
	Name, Type  string
	Required    any
	Enum        []string
	Items       *element
	Schema      *element
	Properties  map[string]*element
	Parameters  []*element
	RequestBody *element `yaml:"requestBody"`
	Responses   map[string]*element
	Content     map[string]*element
	Security    *[]any
}

type description struct {
	Paths      map[string]map[string]*element
	Components map[string]map[string]*element
}

func loadDescription(t *testing.T) (d description) {
	require.NoError(t, yaml.Unmarshal(openAPIDocument, &d))
	return d
}

func (d description) resolve(t *testing.T, e *element) *element {
	require.NotNil(t, e)
	if kind, name, isReference := strings.Cut(strings.TrimPrefix(e.Reference, "#/components/"), "/"); isReference {
		require.Contains(t, d.Components[kind], name)
		return d.Components[kind][name]
	}
	return e
}

func TestDescriptionHasExactlyTheRoutesAndTheirParameters(t *testing.T) {
	d := loadDescription(t)
	var served, described []string
	for _, r := range startGateway(t, gateway.Config{}).server.listRoutes() {
		served = append(served, fmt.Sprint(r.method, " ", r.path, " ", slices.Sorted(slices.Values(r.parameters)), " public=", r.scopes == 0))
	}
	for path, operations := range d.Paths {
		for method, operation := range operations {
			var names []string
			for _, parameter := range operation.Parameters {
				names = append(names, d.resolve(t, parameter).Name)
			}
			slices.Sort(names)
			described = append(described, fmt.Sprint(strings.ToUpper(method), " ", path, " ", names, " public=", operation.Security != nil))
		}
	}
	require.ElementsMatch(t, served, described)
}

// streamedStatement is what serveStatement writes.
type streamedStatement struct {
	Entries []gateway.Event `json:"entries"`
	gateway.Statement
}

func TestDescriptionHasExactlyTheMembersOfEachBody(t *testing.T) {
	d := loadDescription(t)
	requireBody := func(body *element, expected reflect.Type) {
		d.requireSchema(t, d.resolve(t, body).Content["application/json"].Schema, expected)
	}
	writes := startGateway(t, gateway.Config{}).server.listWrites()
	require.ElementsMatch(t, slices.Collect(maps.Keys(writes)), slices.Collect(maps.Keys(d.Components["schemas"]["BatchItem"].Properties)))
	for name, operation := range writes {
		described := d.Paths[operation.path]["post"]
		requireBody(described.RequestBody, operation.requestType)
		d.requireSchema(t, d.Components["schemas"]["BatchItem"].Properties[name], operation.requestType)
		for _, outcome := range []gateway.Outcome{{IsAsRequested: true}, {Status: gateway.StatusUnknown}, {Status: gateway.StatusFailed}, {Status: gateway.StatusConflict}} {
			requireBody(described.Responses[fmt.Sprint(selectHTTPStatus(outcome))], reflect.TypeFor[gateway.Outcome]())
		}
		requireBody(described.Responses["default"], reflect.TypeFor[errorResponse]())
	}
	requireBody(d.Paths["/v1/batch"]["post"].Responses["200"], reflect.TypeFor[batchResponse]())
	for path, response := range map[string]any{
		"payments": gateway.Outcome{}, "holds": gateway.Outcome{}, "assets": assetsResponse{}, "accounts": accountsResponse{},
		"balances": balancesResponse{}, "statement": streamedStatement{}, "events": gateway.EventPage{},
	} {
		requireBody(d.Paths["/v1/"+path]["get"].Responses["200"], reflect.TypeOf(response))
	}
	var codes []string
	for code := range httpStatusesByCode {
		codes = append(codes, string(code))
	}
	require.ElementsMatch(t, codes, d.Components["schemas"]["Error"].Properties["code"].Enum)
}

// requireSchema also requires that exactly the members without omitzero are required.
func (d description) requireSchema(t *testing.T, schema *element, expected reflect.Type) {
	if schema = d.resolve(t, schema); expected.Kind() == reflect.Pointer {
		expected = expected.Elem()
	}
	switch kind := expected.Kind(); {
	case kind == reflect.String || expected.Implements(reflect.TypeFor[encoding.TextMarshaler]()):
		require.Equal(t, "string", schema.Type, expected)
	case kind == reflect.Bool:
		require.Equal(t, "boolean", schema.Type, expected)
	case kind == reflect.Slice:
		require.Equal(t, "array", schema.Type, expected)
		d.requireSchema(t, schema.Items, expected.Elem())
	case kind == reflect.Struct:
		var names []string
		var required []any
		for _, field := range reflect.VisibleFields(expected) {
			if name, option, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" && name != "-" {
				if names = append(names, name); option != "omitzero" {
					required = append(required, name)
				}
				require.Contains(t, schema.Properties, name, expected)
				d.requireSchema(t, schema.Properties[name], field.Type)
			}
		}
		require.ElementsMatch(t, names, slices.Collect(maps.Keys(schema.Properties)), expected)
		require.ElementsMatch(t, required, schema.Required, expected)
	default:
		require.Equal(t, "integer", schema.Type, expected)
	}
}

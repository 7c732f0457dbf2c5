package openai_test

import (
	"testing"

	"github.com/caldera-inference/tandem/internal/gateway/gatewaytest"
)

func TestMisplacedFieldsOfToolsAndFormatsAreReported(t *testing.T) {
	t.Parallel()
	client := testClient{t: t, url: gatewaytest.StartCluster(t, 3, 0).StartGateway(nil).URL}
	const schema = `{"type":"object"}`
	for fields, expected := range map[string]string{
		`"tools":[{"type":"function","function":{"name":"f"},"parameters":` + schema + `}]`:                         "tools[0].parameters",
		`"tools":[{"type":"function","function":{"name":"f","parameters":` + schema + `}}]`:                         "",
		`"tools":[{"type":"namespace","name":"n","other":1,"tools":[{"name":"f"}]}]`:                                "tools[0].other",
		`"tools":[{"type":"tool_search","execution":"client","input_schema":` + schema + `}]`:                       "tools[0].input_schema",
		`"response_format":{"type":"json_object","json_schema":{"schema":` + schema + `}}`:                          "response_format.json_schema",
		`"response_format":{"type":"text","schema":` + schema + `}`:                                                 "response_format.schema",
		`"response_format":{"type":"json_schema","json_schema":{"description":"d","schema":` + schema + `}}`:        "response_format.json_schema.description",
		`"response_format":{"type":"json_schema","json_schema":{"name":"n","strict":true,"schema":` + schema + `}}`: "",
		`"response_format":{"type":"json_schema","name":"n","strict":true,"schema":` + schema + `}`:                 "",
	} {
		reply := client.sendAgentRequest("chat/completions", `"messages":[`+riverQuestion+`],`+fields)
		reply.readResult(200)
		expectEqual(t, "ignored options of "+fields, reply.Header.Get("Tandem-Ignored-Options"), expected)
	}
}

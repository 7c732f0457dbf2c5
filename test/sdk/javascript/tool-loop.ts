// Runs one streamed tool loop with the client named in the argument, and prints the answer.
// Each client reads its base URL from the environment and ends with a structured answer.
import assert from "node:assert/strict";
import type { AIMessageChunk, BaseMessageLike } from "@langchain/core/messages";
import type { ResponseInput } from "openai/resources/responses/responses";
import { z } from "zod";

const model = "fake-agent";
const question = { role: "user", content: "How deep is the Nile?" } as const;
const definition = { name: "get_depth", description: "Returns the depth of a river at a distance from its mouth." };
const querySchema = z.object({ river: z.string(), mile: z.int() });
const answerSchema = z.object({ summary: z.string(), meters: z.number() });

let callCount = 0;

function getDepth(query: unknown): string {
  const { river, mile } = querySchema.parse(query);
  callCount++;
  return `${river} is 8 m deep at mile ${mile}.`;
}

async function runOpenAIChat(): Promise<unknown> {
  const { OpenAI } = await import("openai");
  const { zodFunction, zodResponseFormat } = await import("openai/helpers/zod");
  const runner = new OpenAI().chat.completions.runTools({
    model, messages: [question], stream: true,
    tools: [zodFunction({ ...definition, parameters: querySchema, function: getDepth })],
    response_format: zodResponseFormat(answerSchema, "answer"),
  });
  return (await runner.finalChatCompletion()).choices[0].message.parsed;
}

async function runOpenAIResponses(input: ResponseInput = [question], previous_response_id?: string): Promise<unknown> {
  const { OpenAI } = await import("openai");
  const { zodResponsesFunction, zodTextFormat } = await import("openai/helpers/zod");
  const response = await new OpenAI().responses.stream({
    model, input, previous_response_id, reasoning: { effort: "low" },
    tools: [zodResponsesFunction({ ...definition, parameters: querySchema })],
    text: { format: zodTextFormat(answerSchema, "answer") },
  }).finalResponse();
  const results: ResponseInput = response.output
    .filter((item) => item.type === "function_call")
    .map((call) => ({ type: "function_call_output", call_id: call.call_id, output: getDepth(call.parsed_arguments) }));
  return results.length > 0 ? runOpenAIResponses(results, response.id) : response.output_parsed;
}

async function runAgents(): Promise<unknown> {
  const { Agent, run, tool } = await import("@openai/agents");
  const tools = [tool({ ...definition, parameters: querySchema, execute: getDepth })];
  const result = await run(new Agent({ name: "Surveyor", model, tools, outputType: answerSchema }), question.content, { stream: true });
  await result.completed;
  return result.finalOutput;
}

async function runVercel(endpoint: "chat" | "responses"): Promise<unknown> {
  const { openai } = await import("@ai-sdk/openai");
  const { Output, stepCountIs, streamText, tool } = await import("ai");
  return streamText({
    model: endpoint === "chat" ? openai.chat(model) : openai.responses(model), messages: [question], stopWhen: stepCountIs(3),
    tools: { [definition.name]: tool({ inputSchema: querySchema, execute: getDepth }) },
    output: Output.object({ schema: answerSchema }),
    providerOptions: { openai: { forceReasoning: true, reasoningEffort: "low", reasoningSummary: "auto" } },
    onError: ({ error }) => assert.ifError(error),
  }).output;
}

async function runLangChain(): Promise<unknown> {
  const { tool } = await import("@langchain/core/tools");
  const { ChatOpenAI } = await import("@langchain/openai");
  const depthTool = tool(getDepth, { ...definition, schema: querySchema });
  const chat = new ChatOpenAI({ model, useResponsesApi: true }).bindTools([depthTool], {
    response_format: { type: "json_schema", json_schema: { name: "answer", schema: z.toJSONSchema(answerSchema) } },
  });
  const messages: BaseMessageLike[] = [question];
  for (;;) {
    const chunks: AIMessageChunk[] = await Array.fromAsync(await chat.stream(messages));
    const message = chunks.reduce((whole, chunk) => whole.concat(chunk));
    if (!message.tool_calls?.length) return JSON.parse(message.text);
    messages.push(message, ...await Promise.all(message.tool_calls.map((call) => depthTool.invoke(call))));
  }
}

async function runAnthropic(): Promise<unknown> {
  const { Anthropic } = await import("@anthropic-ai/sdk");
  const { betaZodOutputFormat, betaZodTool } = await import("@anthropic-ai/sdk/helpers/beta/zod");
  const message = await new Anthropic().beta.messages.toolRunner({
    model, max_tokens: 1024, messages: [question], stream: true,
    tools: [betaZodTool({ ...definition, inputSchema: querySchema, run: getDepth })],
    output_config: { format: betaZodOutputFormat(answerSchema) },
  });
  assert.equal(message.content[0].type, "text");
  return JSON.parse(message.content[0].text);
}

const toolLoops: Record<string, () => Promise<unknown>> = {
  "openai-chat": runOpenAIChat,
  "openai-responses": runOpenAIResponses,
  "agents": runAgents,
  "vercel-chat": () => runVercel("chat"),
  "vercel-responses": () => runVercel("responses"),
  "langchain": runLangChain,
  "anthropic": runAnthropic,
};

const answer = answerSchema.parse(await toolLoops[process.argv[2]]());
assert.ok(callCount > 0, "getDepth was not called");
console.log(JSON.stringify(answer));

import assert from "node:assert/strict";
import { test } from "node:test";
import { createOpenAI } from "@ai-sdk/openai";
import Anthropic from "@anthropic-ai/sdk";
import { ChatOpenAI } from "@langchain/openai";
import { generateText, jsonSchema, type ModelMessage, tool } from "ai";
import OpenAI from "openai";
import { checkAllClients, createSettings, getDelta } from "./clients.ts";
import { Cluster, waitUntil } from "./cluster.ts";

const model = "fake";
const question = { role: "user", content: "Hi" } as const;
const parameters = { type: "object", properties: { path: { type: "string" } } } as const;

test("features", async (t) => {
  const { gateway } = await Cluster.start(t, "--token-rate=500");
  const settings = createSettings(gateway.url);
  const openai = new OpenAI(settings);

  await t.test("openai lists models", async () => {
    assert.deepEqual(await Array.fromAsync(openai.models.list(), ({ id }) => id), ["fake", "fake-agent", "fake-random"]);
  });

  await t.test("openai's chat helper honours stop", async () => {
    const request = { model, messages: [question], max_completion_tokens: 20, seed: 5, temperature: 0.7 };
    const { content } = await openai.chat.completions.stream(request).finalMessage();
    assert.ok(content);
    const { choices: [choice] } = await openai.chat.completions.stream({ ...request, stop: content.slice(32, 44) }).finalChatCompletion();
    assert.deepEqual([choice.message.content, choice.finish_reason], [content.slice(0, 32), "stop"]);
    const next = await openai.chat.completions.create({ ...request, messages: [question, choice.message, question] });
    assert.equal(next.usage?.completion_tokens, 20);
  });

  await t.test("openai resumes a background response in both forms", async () => {
    let id = "", text = "";
    for await (const event of openai.responses.stream({ model, input: "Hi", max_output_tokens: 200, background: true })) {
      if (event.type === "response.created") id = event.response.id;
      text += getDelta(event);
      if (event.sequence_number === 9) break;
    }
    const helper = openai.responses.stream({ response_id: id, starting_after: 9 });
    const readText = async (stream: AsyncIterable<OpenAI.Responses.ResponseStreamEvent>) => text + (await Array.fromAsync(stream, getDelta)).join("");
    const texts = [
      await readText(helper),
      await readText(await openai.responses.retrieve(id, { stream: true, starting_after: 9 })),
      (await helper.finalResponse()).output_text,
    ];
    const response = await openai.responses.retrieve(id);
    assert.equal(response.usage?.output_tokens, 200);
    assert.deepEqual(texts, Array(3).fill(response.output_text));
    await openai.responses.delete(id);
    await assert.rejects(openai.responses.retrieve(id), OpenAI.NotFoundError);
  });

  const longQuestion = { role: "user", content: "The river is wide. ".repeat(400) } as const;

  await t.test("openai continues from an automatic compaction", async () => {
    const request = { model: "fake-agent", context_management: [{ type: "compaction", compact_threshold: 1000 }] };
    const first = await openai.responses.stream({ ...request, input: [longQuestion] }).finalResponse();
    assert.deepEqual(first.output.map(({ type }) => type), ["compaction", "message"]);
    const output = first.output as OpenAI.Responses.ResponseInput;
    const next = await openai.responses.create({ ...request, input: [longQuestion, ...output, question] });
    assert.deepEqual(next.output.map(({ type }) => type), ["message"]);
  });

  await t.test("anthropic continues from an automatic compaction", async () => {
    const { messages } = new Anthropic({ ...settings, baseURL: gateway.url }).beta;
    const edit = { type: "compact_20260112", trigger: { type: "input_tokens", value: 1000 } } as const;
    const request = { model: "fake-agent", max_tokens: 500, seed: 1, context_management: { edits: [edit] } };
    const first = await messages.stream({ ...request, messages: [longQuestion] }).finalMessage();
    const [summary] = (await messages.create({ ...request, messages: [longQuestion] })).content;
    assert.ok(summary.type === "compaction" && first.content[0].type === "compaction");
    assert.equal(first.content[0].content, summary.content);
    const next = await messages.create({ ...request, messages: [longQuestion, { role: "assistant", content: first.content }, question] });
    assert.deepEqual(next.content.map(({ type }) => type), ["text"]);
  });

  await t.test("leaving a foreground stream cancels it", async () => {
    let id = "";
    for await (const event of await openai.responses.create({ model, input: "Hi", max_output_tokens: 100_000, stream: true })) {
      assert.equal(event.type, "response.created");
      id = event.response.id;
      break;
    }
    await waitUntil("the response is cancelled", async () => (await openai.responses.retrieve(id)).status === "cancelled");
  });

  await t.test("vercel sends the same conversation in every form", async () => {
    const provider = createOpenAI(settings);
    const request = { maxOutputTokens: 20, instructions: "Be brief.", tools: { ls: tool({ inputSchema: jsonSchema(parameters), strict: false }) } };
    const first = await generateText({ ...request, model: provider(model), messages: [question] });
    assert.equal(first.finishReason, "length");
    const call = { toolCallId: "1", toolName: "ls" };
    const messages: ModelMessage[] = [
      question,
      ...first.response.messages,
      { role: "assistant", content: [{ type: "tool-call", ...call, input: { path: "/" } }] },
      { role: "tool", content: [{ type: "tool-result", ...call, output: { type: "text", value: "etc" } }] },
    ];
    const byReference = await generateText({ ...request, messages, model: provider(model), include: { requestBody: true } });
    assert.match(JSON.stringify(byReference.request.body), /item_reference/);
    const byValue = await generateText({ ...request, messages, model: provider(model), providerOptions: { openai: { store: false } } });
    const byChat = await generateText({ ...request, messages, model: provider.chat(model) });
    assert.deepEqual([byValue.text, byChat.text], [byReference.text, byReference.text]);
  });

  await t.test("langchain sends the same conversation to both endpoints", async () => {
    const [byChat, byResponses] = await Promise.all([false, true].map(async (useResponsesApi) => {
      const chat = new ChatOpenAI({ model, maxTokens: 20, apiKey: "unused", configuration: settings, useResponsesApi })
        .bindTools([{ type: "function", function: { name: "ls", parameters } }]);
      return chat.invoke([question, await chat.invoke([question]), question]);
    }));
    assert.equal(byChat.usage_metadata?.output_tokens, 20);
    assert.equal(byResponses.text, byChat.text);
  });

  await t.test("every client reports a refusal's message", async () => {
    await checkAllClients(gateway.url, (client) => assert.rejects(client.generateText(2_000_000), /max_tokens 2000000/));
  });
});

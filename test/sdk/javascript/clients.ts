// Each SDK and endpoint behind one interface.
import { createOpenAI } from "@ai-sdk/openai";
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { ChatOpenAI } from "@langchain/openai";
import { generateText, streamText } from "ai";
import OpenAI from "openai";

const model = "fake";
const prompt = "Hi";
const messages = [{ role: "user", content: prompt }];

// Retries are off because they could hide a failed request.
export function createSettings(url, fetch = globalThis.fetch) {
  return { baseURL: `${url}/v1`, apiKey: "unused", maxRetries: 0, fetch };
}

function createVercelClient(languageModel) {
  const request = { model: languageModel, prompt, maxRetries: 0 };
  return {
    generateText: async (maxOutputTokens) => (await generateText({ ...request, maxOutputTokens })).text,
    async *streamText(maxOutputTokens) {
      let failure;
      yield* streamText({ ...request, maxOutputTokens, onError: ({ error }) => (failure ??= error) }).textStream;
      if (failure) throw failure;
    },
  };
}

function createLangChainClient(configuration, useResponsesApi) {
  const createModel = (maxTokens) => new ChatOpenAI({ model, maxTokens, apiKey: "unused", maxRetries: 0, configuration, useResponsesApi });
  return {
    generateText: async (maxTokens) => (await createModel(maxTokens).invoke(prompt)).text,
    async *streamText(maxTokens) {
      for await (const chunk of await createModel(maxTokens).stream(prompt)) yield chunk.text;
    },
  };
}

// Each function takes the result of createSettings. The client's methods take a
// token limit.
export const clientFactories = {
  "openai chat"(settings) {
    const { completions } = new OpenAI(settings).chat;
    return {
      generateText: async (max_tokens) => (await completions.create({ model, messages, max_tokens })).choices?.[0].message.content,
      async *streamText(max_tokens) {
        for await (const chunk of await completions.create({ model, messages, max_tokens, stream: true })) yield chunk.choices[0].delta.content ?? "";
      },
    };
  },
  "openai responses"(settings) {
    const { responses } = new OpenAI(settings);
    return {
      generateText: async (max_output_tokens) => (await responses.create({ model, input: prompt, max_output_tokens })).output_text,
      async *streamText(max_output_tokens) {
        for await (const event of await responses.create({ model, input: prompt, max_output_tokens, stream: true })) yield event.delta ?? "";
      },
    };
  },
  "vercel compatible": (settings) => createVercelClient(createOpenAICompatible({ ...settings, name: "tandem" })(model)),
  "vercel chat": (settings) => createVercelClient(createOpenAI(settings).chat(model)),
  "vercel responses": (settings) => createVercelClient(createOpenAI(settings).responses(model)),
  "langchain chat": (settings) => createLangChainClient(settings, false),
  "langchain responses": (settings) => createLangChainClient(settings, true),
};

// Runs check concurrently for every client, and names the client in a failure.
export function checkAllClients(url, check) {
  return Promise.all(Object.entries(clientFactories).map(([name, createClient]) =>
    check(createClient(createSettings(url))).catch((cause) => Promise.reject(new Error(name, { cause })))));
}

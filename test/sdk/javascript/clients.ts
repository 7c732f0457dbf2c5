// Each SDK and endpoint behind one interface.
import Anthropic from "@anthropic-ai/sdk";
import { createOpenAI } from "@ai-sdk/openai";
import { createOpenAICompatible } from "@ai-sdk/openai-compatible";
import { ChatOpenAI } from "@langchain/openai";
import { generateText, type LanguageModel, streamText } from "ai";
import OpenAI from "openai";
import OldOpenAI from "openai-4";

const model = "fake";
const prompt = "Hi";
const renderedPrompt = `\n<|user|>\n${prompt}\n<|assistant|>\n`;
const messages = [{ role: "user" as const, content: prompt }];

interface Settings {
  baseURL: string;
  apiKey: string;
  maxRetries: number;
  fetch: typeof fetch;
}

export interface Client {
  generateText(maxTokens: number): Promise<string | null | undefined>;
  streamText(maxTokens: number): AsyncGenerator<string>;
}

// Retries are off because they could hide a failed request.
export function createSettings(url: string, fetch = globalThis.fetch): Settings {
  return { baseURL: `${url}/v1`, apiKey: "unused", maxRetries: 0, fetch };
}

function createVercelClient(languageModel: LanguageModel): Client {
  const request = { model: languageModel, prompt, maxRetries: 0 };
  return {
    generateText: async (maxOutputTokens) => (await generateText({ ...request, maxOutputTokens })).text,
    async *streamText(maxOutputTokens) {
      let failure: unknown;
      yield* streamText({ ...request, maxOutputTokens, onError: ({ error }) => void (failure ??= error) }).textStream;
      if (failure) throw failure;
    },
  };
}

function createLangChainClient(configuration: Settings, useResponsesApi: boolean): Client {
  const createModel = (maxTokens: number) => new ChatOpenAI({ model, maxTokens, apiKey: "unused", maxRetries: 0, configuration, useResponsesApi });
  return {
    generateText: async (maxTokens) => (await createModel(maxTokens).invoke(prompt)).text,
    async *streamText(maxTokens) {
      for await (const chunk of await createModel(maxTokens).stream(prompt)) yield chunk.text;
    },
  };
}

function createChatClient({ chat: { completions } }: OpenAI): Client {
  return {
    generateText: async (max_tokens) => (await completions.create({ model, messages, max_tokens })).choices?.[0].message.content,
    async *streamText(max_tokens) {
      for await (const chunk of await completions.create({ model, messages, max_tokens, stream: true })) yield chunk.choices[0].delta.content ?? "";
    },
  };
}

export function getDelta(event: OpenAI.Responses.ResponseStreamEvent): string {
  return event.type === "response.output_text.delta" ? event.delta : "";
}

export const clientFactories: Record<string, (settings: Settings) => Client> = {
  "openai chat": (settings) => createChatClient(new OpenAI(settings)),
  "openai 4.20 chat": (settings) => createChatClient(new (OldOpenAI as unknown as typeof OpenAI)(settings)),
  "openai completions"(settings) {
    const { completions } = new OpenAI(settings);
    return {
      generateText: async (max_tokens) => (await completions.create({ model, prompt: renderedPrompt, max_tokens })).choices?.[0].text,
      async *streamText(max_tokens) {
        for await (const chunk of await completions.create({ model, prompt: renderedPrompt, max_tokens, stream: true })) yield chunk.choices[0].text;
      },
    };
  },
  "anthropic"(settings) {
    const service = new Anthropic({ ...settings, baseURL: new URL(settings.baseURL).origin, timeout: 600_000 }).messages;
    return {
      generateText: async (max_tokens) => (await service.create({ model, messages, max_tokens })).content?.find((block) => block.type === "text")?.text,
      async *streamText(max_tokens) {
        for await (const event of await service.create({ model, messages, max_tokens, stream: true })) {
          yield event.type === "content_block_delta" && event.delta.type === "text_delta" ? event.delta.text : "";
        }
      },
    };
  },
  "openai responses"(settings) {
    const { responses } = new OpenAI(settings);
    return {
      generateText: async (max_output_tokens) => (await responses.create({ model, input: prompt, max_output_tokens })).output_text,
      async *streamText(max_output_tokens) {
        for await (const event of await responses.create({ model, input: prompt, max_output_tokens, stream: true })) yield getDelta(event);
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
export function checkAllClients<T>(url: string, check: (client: Client) => Promise<T>): Promise<T[]> {
  return Promise.all(Object.entries(clientFactories).map(([name, createClient]) =>
    check(createClient(createSettings(url))).catch((cause) => Promise.reject(new Error(name, { cause })))));
}

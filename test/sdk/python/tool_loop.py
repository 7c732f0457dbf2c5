"""Run one streamed tool loop with the client named in the argument, and print the answer.

Each client reads its base URL from the environment and ends with a structured answer.
The imports are local because each framework takes seconds to load.
"""

import asyncio
import sys
from collections.abc import Callable
from typing import Any

from pydantic import BaseModel

MODEL = "fake-agent"
QUESTION = "How deep is the Nile?"

measured_rivers: list[str] = []


class DepthQuery(BaseModel):
    river: str
    mile: int


class Answer(BaseModel):
    summary: str
    meters: float


def get_depth(river: str, mile: int) -> str:
    """Return the depth of a river at a distance from its mouth."""
    measured_rivers.append(river)
    return f"{river} is 8 m deep at mile {mile}."


def run_openai_chat() -> object:
    import openai

    client = openai.OpenAI()
    messages: list[Any] = [{"role": "user", "content": QUESTION}]
    tools = [openai.pydantic_function_tool(DepthQuery)]
    while True:
        with client.chat.completions.stream(
            model=MODEL,
            messages=messages,
            tools=tools,
            response_format=Answer,
            reasoning_effort="low",
        ) as stream:
            message = stream.get_final_completion().choices[0].message
        if not message.tool_calls:
            return message.parsed
        messages.append(message)
        for call in message.tool_calls:
            query = DepthQuery.model_validate_json(call.function.arguments)
            result = get_depth(query.river, query.mile)
            messages.append(
                {"role": "tool", "tool_call_id": call.id, "content": result}
            )


def run_openai_responses() -> object:
    import openai

    client = openai.OpenAI()
    items: list[Any] = [{"role": "user", "content": QUESTION}]
    tools = [openai.pydantic_function_tool(DepthQuery)]
    while True:
        with client.responses.stream(
            model=MODEL,
            input=items,
            tools=tools,
            text_format=Answer,
            reasoning={"effort": "low"},
        ) as stream:
            response = stream.get_final_response()
        calls = [item for item in response.output if item.type == "function_call"]
        if not calls:
            return response.output_parsed
        items += response.output
        for call in calls:
            query = DepthQuery.model_validate_json(call.arguments)
            result = get_depth(query.river, query.mile)
            items.append(
                {
                    "type": "function_call_output",
                    "call_id": call.call_id,
                    "output": result,
                }
            )


async def run_agents() -> object:
    from agents import Agent, Runner, function_tool

    agent = Agent(
        name="Surveyor",
        instructions="Be brief.",
        model=MODEL,
        tools=[function_tool(get_depth)],
        output_type=Answer,
    )
    result = Runner.run_streamed(agent, QUESTION)
    async for _ in result.stream_events():
        pass
    return result.final_output


def run_langchain() -> object:
    from langchain.agents import create_agent
    from langchain.agents.structured_output import ProviderStrategy
    from langchain_openai import ChatOpenAI

    model = ChatOpenAI(model=MODEL, streaming=True)
    agent = create_agent(model, [get_depth], response_format=ProviderStrategy(Answer))
    state = agent.invoke({"messages": [{"role": "user", "content": QUESTION}]})
    return state["structured_response"]


def run_anthropic() -> object:
    import anthropic

    runner = anthropic.Anthropic().beta.messages.tool_runner(
        model=MODEL,
        max_tokens=2048,
        messages=[{"role": "user", "content": QUESTION}],
        tools=[anthropic.beta_tool(get_depth)],
        output_format=Answer,
        thinking={"type": "enabled", "budget_tokens": 1024},
        stream=True,
    )
    return runner.until_done().parsed_output


TOOL_LOOPS: dict[str, Callable[[], object]] = {
    "openai-chat": run_openai_chat,
    "openai-responses": run_openai_responses,
    "agents": lambda: asyncio.run(run_agents()),
    "langchain": run_langchain,
    "anthropic": run_anthropic,
}

if __name__ == "__main__":
    answer = TOOL_LOOPS[sys.argv[1]]()
    assert measured_rivers, "get_depth was not called"
    assert isinstance(answer, Answer), f"the answer is {answer!r}"
    print(answer.model_dump_json())

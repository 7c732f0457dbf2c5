"""The fields of the SDKs' requests that are not applied, and why."""

import re
from enum import Enum


class Outcome(Enum):
    APPLIED = "applied"
    ANNOUNCED = "announced as ignored"
    REFUSED = "refused by name"
    MISNAMED = "refused under another name"
    NO_EFFECT = "accepted without effect"


# Each pattern matches the end of the names that may have its outcome.
RULES: dict[Outcome, list[str]] = {
    Outcome.ANNOUNCED: [
        # Media, and what another provider has encrypted.
        r"<(image|image_url|input_image|input_audio|input_file|file|input_video_reference)>",
        r"<(container_upload|browser_state|redacted_thinking)>|\.source<(base64|url|file)>",
        r"<image>\.transformations.*",
        r"<(computer_call_output|image_generation_call|video_read_call_output)>",
        r"<(web_search_tool_result|advisor_redacted_result|encrypted_code_execution_result)>",
        r"<web_search_tool_result>\.content.*|\.file_type",
        r"input<compaction>|<assistant>\.audio|\.encrypted_content|<reasoning>\.summary.*",
        # Items and fields that address the server.
        r"<(mcp_list_tools|mcp_approval_\w+|mcp_tool_listing|fallback|reasoning_deadline)>",
        r"\.(agent|async|toolset_name|server_name|server_label|fingerprint)",
        r"\.(container_id|approval_request_id|max_output_length|environment<\w+>)",
        r"\.(pending_safety_checks|prompt_cache_breakpoint|citations|logprobs)\b.*",
        r"\.cache_control<ephemeral>\.ttl|<multi_agent_call_output>\.action",
        r"<video_read_call>\.(modalities|compression|frames)",
        # Options and tools inside a conversation are announced as at the top level.
        r"\.(tools|definition|reference|remove|tool|tool_changes)<\w+>",
        r"\.(allowed_callers|output_schema|eager_input_streaming|input_examples|skills)",
        r"\.(max_characters|max_wait_seconds|format<grammar>|experimental\.persistent)",
        r"<(namespace|json_schema)>\.description|<system>\.output_config\.effort",
    ],
    Outcome.REFUSED: [
        # Features that Tandem lacks.
        r"^[\w/]+\.(audio|best_of|echo|modalities|suffix)",
        r"^[\w/]+\.(container.*|conversation|moderation|multi_agent|web_search_options)",
        r"^responses\.(prompt|reasoning\.experimental\.persistent)|\.thread<continue>",
        r"\.tool_choice<(file_search|mcp|programmatic_tool_calling)>",
        # The notation for functions that OpenAI has deprecated.
        r"^chat/completions\.(functions|function_call|messages<function>)|<assistant>\.function_call",
        # The sample names something that does not exist.
        r"^responses\.(input|previous_response_id|tool_choice<(apply_patch|shell)>)",
    ],
    # The sample is not the last item.
    Outcome.MISNAMED: [r"<compaction_trigger>"],
    Outcome.NO_EFFECT: [
        # Labels, and what only another server's cache needs.
        r"^[\w/]+\.(metadata.*|user|user_profile_id|workspace_id|safety_identifier|betas)",
        r"\.(prompt_cache_key|prompt_cache_options\.(mode|comparison_response_id))",
        r"\.(id|phase|signature|execution|media_type)|\.(annotations|caller)<.*",
        r"<(user|message|reasoning|\w+_call|tool_search_output)>\.status",
        r"<json_schema>(\.json_schema)?\.(name|strict)",
        # These hold without any action: no hosted tool runs, and the conversation has loaded the tool.
        r"\.(max_tool_calls|include_obfuscation)|^messages\.service_tier|^chat/completions\.function_call",
        r"\.(input|messages)<.*\.defer_loading",
        # These do not show in the reply to the sample. The gateway's own tests check them.
        r"^[\w/]+\.(stop|stop_sequences|store|stream_options\.include_usage|reasoning\.\w*summary)",
        r"^completions\.(temperature|top_p|frequency_penalty|presence_penalty)",
        r"^messages\.context_management\.edits<.*",
    ],
}

CONVERSATION_PATTERN = re.compile(
    r"[\w/]+\.(input|messages|system|instructions|prompt)\b"
)


def list_violations(results: dict[tuple[str, Outcome], str]) -> list[str]:
    """results has the refusal, if any, for the name and the outcome of each position.

    Any option may be announced as ignored, but a part of the conversation needs a rule.
    """
    violations = []
    unused = {pattern for patterns in RULES.values() for pattern in patterns}
    for (name, outcome), refusal in results.items():
        is_option = not CONVERSATION_PATTERN.match(name)
        if outcome is Outcome.APPLIED or (outcome is Outcome.ANNOUNCED and is_option):
            continue
        matches = {
            rule for rule in RULES.get(outcome, []) if re.search(f"(?:{rule})$", name)
        }
        unused -= matches
        if not matches:
            violations.append(f"{name} is {outcome.value} {refusal}")
    return violations + [f"no field matches the rule {rule}" for rule in sorted(unused)]

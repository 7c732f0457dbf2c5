"""Prints what transformers computes for SmolLM2: internal/llama/testdata/smollm2.json.

It needs the packages torch and transformers besides those of requirements.txt.
"""

import json

import torch
from transformers import AutoModelForCausalLM, AutoTokenizer

from write_gguf import SMOLLM2_REPOSITORY

CONVERSATIONS = [
    [("user", "Why is the sky blue?")],
    [("system", "You write Python."), ("user", "Sum the numbers 1 to 1000.\r\n\tBe brief.")],
    [("user", "Say hello."), ("assistant", "Hello!"), ("user", "Explain café, 漢字 and 🙂.")],
    [("user", " ".join(f"Box {i} holds {i * 7} pens." for i in range(60)) + " Describe box 9.")],
]


def main() -> None:
    """Print each prompt, its greedy continuation, and the log probabilities of that."""
    tokenizer = AutoTokenizer.from_pretrained(SMOLLM2_REPOSITORY)
    model = AutoModelForCausalLM.from_pretrained(SMOLLM2_REPOSITORY, dtype=torch.float32)
    lines = []
    for conversation in CONVERSATIONS:
        messages = [{"role": role, "content": text} for role, text in conversation]
        prompt = tokenizer.apply_chat_template(messages, add_generation_prompt=True)
        result = model.generate(
            torch.tensor([prompt]),
            do_sample=False,
            max_new_tokens=40,
            output_logits=True,
            return_dict_in_generate=True,
        )
        case = {
            "messages": [{"role": role, "text": text} for role, text in conversation],
            "prompt": prompt,
            "output": result.sequences[0, len(prompt) :].tolist(),
            "log_probabilities": [
                round(logits.log_softmax(-1).max().item(), 4) for logits in result.logits
            ],
        }
        lines.append(json.dumps(case))
    print("[\n" + ",\n".join(lines) + "\n]")


if __name__ == "__main__":
    main()

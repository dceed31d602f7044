"""Arguments that a parser or a shell might take for something else."""

import random

AWKWARD = [
    *("[10,20,40]", "[]", "[a-z]", "[[1,2],[3,4]]", "[", "]", "{}", "%%", "++", "--", "-", "", " ", ",", "a,b"),
    *("--json", "--help", "-h", "--env=A=1", "run", "submit", "'", '"a b"', "\\", "$HOME", "`id`", "*", "\n", "é"),
]


def awkward_words(generator: random.Random) -> list[str]:
    """Each of those, and some that are glued from them, in any order."""
    words = AWKWARD + ["".join(generator.choices(AWKWARD, k=3)) for _ in range(10)]
    generator.shuffle(words)
    return words


def echoed(words: list[str]) -> str:
    return "".join(f"<{word}>" for word in words)

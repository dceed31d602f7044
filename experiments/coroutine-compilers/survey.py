"""Tries each form of tests/await/generate.py by itself with each compiler, and lists those that go wrong.

Usage: survey.py COMPILER...   It applies to the commit that added it.
"""

import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HERE = Path(__file__).resolve().parent
CASES = HERE.parents[1] / "tests/await"
sys.path.insert(0, str(CASES))
import generate as g


def forms():
    def awaited(number):
        return g.Code(f"(co_await ready(log.mark({number})))", number, number + 1)

    def plain(number):
        return g.Code(f"log.mark({number})", number, number + 1)

    for pattern in ((awaited,) * 3, (plain, awaited, plain), (awaited, plain, plain), (plain, plain, awaited)):
        for form, meaning in [(f"out = {form};", meaning) for form, meaning in g.EAGER] + g.STATEMENTS:
            operands = [make(7 + 3 * at) for at, make in enumerate(pattern[: form.count("@")])]
            value, marks = meaning(*(each.value for each in operands)), sum(each.marks for each in operands)
            yield g.fill(form.replace("$", "v"), operands), value, marks
        for first in (6, 7):
            test, one, other = operands = [make(first + 3 * at) for at, make in enumerate(pattern)]
            taken = one if first % 2 else other
            for form in g.CHOICES:
                yield g.fill(f"out = {form};", operands), taken.value, test.marks + taken.marks
            for operator, deciding in (("&&", 0), ("||", 1)):
                short = first % 2 == deciding
                yield (g.fill(f"out = long(@ % 2 {operator} @ % 2);", operands[:2]), deciding if short else one.value % 2,
                       test.marks + (0 if short else one.marks))


def survey(compiler):
    cases = dict(enumerate(dict.fromkeys(forms())))
    report = []
    with tempfile.TemporaryDirectory() as folder:
        def build(chosen):
            lines = [f"CASE({at}, {cases[at][1]}, {cases[at][2]}) {{ BEGIN long v = 0; {cases[at][0]} END }}" for at in chosen]
            Path(folder, "c.cpp").write_text("\n".join(['#include "cases.hpp"', *lines]))
            command = [*compiler.split(), "-std=c++20", "-w", "-static-libstdc++", "-static-libgcc", f"-I{HERE}", f"-I{CASES}", "c.cpp"]
            return subprocess.run(command, cwd=folder, capture_output=True, text=True)

        chosen = list(cases)
        while (built := build(chosen)).returncode:
            lines = re.findall(r"^c\.cpp:(\d+):\d+: (?:internal compiler )?error: (.*)", built.stderr, re.M)
            if not lines:
                return f"{compiler}: {built.stderr[:1500]}"
            refused = {chosen[int(line) - 2]: why for line, why in lines}
            report += [f"  refused ({why[:40]}): {cases[at][0]}" for at, why in refused.items()]
            chosen = [at for at in chosen if at not in refused]
        for at in chosen:
            ran = subprocess.run(["timeout", "5", "./a.out", str(at)], cwd=folder, capture_output=True, text=True)
            if ran.returncode:
                report.append(f"  WRONG ({ran.stderr.strip()[:70]}): {cases[at][0]}")
    wrong = sum("WRONG" in line for line in report)
    return "\n".join([f"{compiler}: of {len(cases)}, {wrong} wrong and {len(report) - wrong} refused", *report])


with ThreadPoolExecutor(4) as pool:
    for text in pool.map(survey, sys.argv[1:]):
        print(text, flush=True)

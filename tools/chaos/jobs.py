"""The jobs that clients submit, and a plain sequential evaluation of each (the parallel ones are in job/)."""

import functools
import hashlib
import itertools
import random
import struct
import zlib
from array import array
from dataclasses import dataclass

MASK = 2**64 - 1
TILE_WORDS = 1 << 17
TILE_PERIOD = 509
INPUT_PART_BYTES = 700001
BROODS = 3
PROGRAM_CONSTANT = b"a constant of the chaos job"

# What the error of each kind of failing job must name.
MUST_NAME = {
    "crash": "always_crashes",
    "diverge": "replays_differently",
    "twice": "misused",
    "drop": "misused",
    "deadlock": "misused",
}


@dataclass(frozen=True)
class Job:
    """No two jobs of a run have the same seed."""

    kind: str
    seed: int
    rounds: int = 40
    width: int = 6
    nap_ms: int = 20
    input_bytes: int = 0
    hlu_options: str = "--profile tiny"
    gate: str = ""  # a graph job, or one of hermits, cannot end while this file exists
    source_sum: int | None = None  # the sum_of_parts() of a medley's input, if that is another job's file

    def input_name(self) -> str:
        return f"input-{self.seed}"

    def input_data(self) -> bytes:
        return random.Random(self.seed).randbytes(self.input_bytes)

    def arguments(self) -> list[str]:
        if self.kind == "hlu":
            return [*self.hlu_options.split(), "--seed", str(self.seed)]
        numbers = [self.seed, self.rounds, self.width, self.nap_ms]
        inputs = [self.input_name()] if self.input_bytes else []
        return [self.kind, *map(str, numbers), *([*(inputs or ["-"]), self.gate] if self.gate else inputs)]


def random_job(rng: random.Random) -> Job:
    """A job of a second or two."""
    kinds = {"graph": 70, "clock": 18, "hlu": 3, "twice": 2, "drop": 2, "deadlock": 2, "crash": 3}
    kind = rng.choices(list(kinds), list(kinds.values()))[0]
    with_input = kind == "graph" and rng.random() < 0.3
    return Job(
        kind,
        seed=rng.getrandbits(48),
        rounds=rng.randint(20, 60),
        width=rng.randint(3, 12),
        nap_ms=rng.randint(2, 12) if kind == "graph" else rng.randint(5, 30),
        input_bytes=rng.randint(1, 20000) if with_input else 0,
    )


def talk_job(rng: random.Random) -> Job:
    """A job that goes on only as it is sent its messages."""
    return Job("talk", rng.getrandbits(48), rng.randint(2, 8), rng.randint(1, 4), rng.randint(0, 60))


def bulky_job(rng: random.Random) -> Job:
    """A job of a few seconds that moves many bytes, or replays much."""
    seed, rounds, nap_ms = rng.getrandbits(48), rng.randint(20, 60), rng.randint(5, 20)
    return rng.choice(
        [
            Job("saga", seed, rounds * 2, rng.choice([1, 1 << 12, 1 << 17]), nap_ms),
            Job("sharers", seed, rounds, rng.randint(2, 6), nap_ms // 2),
            Job("scan", seed, rounds, 1, nap_ms * 2, input_bytes=rng.randint(1, 5 << 20)),
            Job("in-place", seed, rounds * 2, rng.randint(2, 8), nap_ms // 5),
            Job("hoard", seed, rounds, rng.randint(4, 24), nap_ms),
        ]
    )


def mix(left: int, right: int) -> int:
    word = ((left ^ (right * 0x9E3779B97F4A7C15 & MASK)) + 0x632BE59BD9B4E019) & MASK
    word = (word ^ word >> 30) * 0xBF58476D1CE4E5B9 & MASK
    word = (word ^ word >> 27) * 0x94D049BB133111EB & MASK
    return word ^ word >> 31


def fork_tree(value: int, depth: int) -> int:
    if depth == 0:
        return value
    return mix(fork_tree(mix(value, 1), depth - 1), fork_tree(mix(value, 2), depth - 1))


def cell(seed: int, round_: int, column: int, row: list[int]) -> int:
    own = row[column]
    combined = mix(own, row[own % len(row)])
    way = mix(mix(seed, round_), column) % 8
    if way == 6:
        return fork_tree(own, own % 4)
    if way == 7:
        return functools.reduce(mix, row, column)
    return [
        mix(own, row[0]),
        combined,
        mix(combined, own),
        mix(own, round_),
        mix(own, combined),
        mix(own, 1),
    ][way]


@functools.cache
def rows(job: Job) -> list[list[int]]:
    """The value of every cell of a graph job, by round and column."""
    table = [[mix(job.seed, column) for column in range(job.width)]]
    for round_ in range(1, job.rounds + 1):
        table.append([cell(job.seed, round_, column, table[-1]) for column in range(job.width)])
    return table


def saga(job: Job) -> int:
    state = job.seed
    for _ in range(job.rounds):
        state = functools.reduce(mix, range(state % 4 + 1), state)
        salt = [1, (state + 2 + state % 300) & MASK, 3][state % 3]
        state = mix(mix(state, salt), 1)
    return state


def hoard(job: Job) -> int:
    values = [mix(job.seed, index) for index in range(job.width)]
    for round_ in range(job.rounds):
        values[round_ % job.width] = mix(values[round_ % job.width], round_)
    return functools.reduce(mix, values, job.seed)


def vigil(job: Job) -> int:
    lanes = (functools.reduce(mix, range(job.rounds), lane) for lane in range(job.width))
    return functools.reduce(mix, lanes, job.seed)


def sharers(job: Job) -> int:
    state = job.seed
    for _ in range(job.rounds):
        scratch = functools.reduce(mix, [(state + turn // 2) & MASK for turn in range(4)], state)
        seen = [mix(mix(mix(tag, state), state), job.seed) for tag in range(job.width)]
        state = functools.reduce(mix, [scratch, *seen], state)
    return state


def in_place(job: Job) -> int:
    state, blocks = job.seed, list(range(job.width))
    for _ in range(job.rounds):
        seen = []
        for turn in range(8 * job.width):
            choice, index = mix(state, turn), turn % job.width
            seen += [blocks[index]] if choice % 8 == 1 else []
            blocks[index] = (blocks[index] + choice) & MASK
        state = functools.reduce(mix, [*seen, sum(range(state, state + 256)) & MASK], state)
    return state


def scan(job: Job) -> int:
    data, step = job.input_data(), -(-job.input_bytes // job.rounds)
    sums = [sum(data[offset : offset + step] + PROGRAM_CONSTANT) for offset in range(0, len(data), step)]
    return functools.reduce(mix, sums, job.seed)


def talk_states(job: Job) -> list[int]:
    """After each message."""
    said = (mix(job.seed, round_) for round_ in range(job.rounds))
    return list(itertools.accumulate(said, mix, initial=job.seed))[1:]


def talk(job: Job) -> int:
    return talk_states(job)[-1]


def sum_of_parts(data: bytes) -> int:
    parts = (data[offset : offset + INPUT_PART_BYTES] for offset in range(0, len(data), INPUT_PART_BYTES))
    return functools.reduce(mix, map(zlib.adler32, parts), 0)


@dataclass(frozen=True)
class Medley:
    heard: list[int]  # the state after each message
    tiles: list[int]  # the first word of each mebibyte of its file
    result: int


def first_words(value: int, tiles: int) -> list[int]:
    return [mix(value, index) >> 1 for index in range(tiles)]


@functools.cache
def medley(job: Job) -> Medley:
    state = sum_of_parts(job.input_data()) if job.source_sum is None else job.source_sum
    tiles, heard = first_words(state, job.width), []
    for round_ in range(job.rounds):
        state = mix(state, mix(job.seed, round_))
        heard.append(state)
        tiles[state % job.width] = state >> 1
        trials = (mix(job.seed, mix(state, index) % 16) for index in range(8))
        seen = [next((trial for trial in trials if trial % 3 == 0), 0)]
        for column in range(BROODS):
            own = first_words(mix(state, column), job.width // 2 if column == round_ else 1)
            seen.append(functools.reduce(mix, own * 2, state))
        state = functools.reduce(mix, seen, state)
    return Medley(heard, tiles, functools.reduce(mix, tiles, state))


def medley_file(job: Job) -> bytes:
    runs = (array("Q", range(first, first + TILE_PERIOD)) for first in medley(job).tiles)
    return b"".join((run * (TILE_WORDS // TILE_PERIOD + 1))[:TILE_WORDS] for run in runs)


EVALUATIONS = {"saga": saga, "hoard": hoard, "sharers": sharers, "in-place": in_place, "scan": scan, "talk": talk,
               "vigil": vigil}


@functools.cache
def digest(job: Job) -> int:
    """The result of a job that gives one number."""
    if job.kind in EVALUATIONS:
        return EVALUATIONS[job.kind](job)
    if job.kind == "medley":
        return medley(job).result
    if job.kind == "tree":
        first, end = job.seed, job.seed + (job.rounds << job.width)
        return ((end * (end - 1) // 2) ** 2 - (first * (first - 1) // 2) ** 2) & MASK
    if job.kind == "graph":
        return functools.reduce(mix, [*rows(job)[-1], *job.input_data()], job.seed)
    return functools.reduce(mix, range(job.rounds), job.seed)


def fingerprint(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()[:16]


@functools.cache
def result_files(job: Job) -> dict[str, str]:
    """The fingerprint of each file in the job's result."""
    if job.kind == "scan":
        return {"payload": fingerprint(job.input_data())}
    if job.kind == "medley":
        return {"payload": fingerprint(medley_file(job))}
    if job.kind != "graph":
        return {}
    return {"payload": fingerprint(payload(digest(job)))}


def payload(first: int) -> bytes:
    words = [(first + i) & MASK for i in range(1 + first % 32768)]
    return struct.pack(f"<{len(words)}Q", *words)


def message(job: Job, round_: int) -> bytes:
    return payload(mix(job.seed, round_))


@functools.cache
def emitted_files(job: Job) -> dict[str, str]:
    """The fingerprint of each file that the job emits."""
    states, width = (talk_states(job) if job.kind == "talk" else []), job.width
    if job.kind == "medley":
        states, width = medley(job).heard, BROODS
    return {f"told-{round_}-{column}": fingerprint(payload(mix(state, column)))
            for round_, state in enumerate(states) for column in range(width)}


def parse_reads(log: str) -> list[list[int]]:
    """[round, column, value] of each whole `read` line in a job's log."""
    reads = []
    for line in log.splitlines():
        words = line.split()[-5:]
        if len(words) == 5 and words[0] == "read" and all(word.isdecimal() for word in words[1:]):
            round_, column, value, check = map(int, words[1:])
            if mix(mix(round_, column), value) == check:
                reads.append([round_, column, value])
    return reads

"""Runs the installed etcd with what later releases refuse: experimental options, and a database ahead of its log."""

import os
import struct
import sys
from pathlib import Path


def applied_index(data_dir: Path) -> int:
    """src/catalog/etcd_database.cpp describes the file. The small bucket that has the index is in the top page."""
    database = data_dir / "member/snap/db"
    pages = database.read_bytes() if database.exists() else bytes(8192)
    _, top = max(struct.unpack_from("<Q24xQ", pages, start + 32)[::-1] for start in (0, 4096))
    return int.from_bytes(pages[top * 4096 :][:4096].partition(b"consistent_index")[2][:8], "big")


def numbers_in(record: bytes) -> list[int]:
    numbers, number, shift = [], 0, 0
    for byte in record[:64]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte < 128:
            numbers.append(number)
            number = shift = 0
    return numbers


def logged_indexes(data_dir: Path, text: bytes = b"") -> list[int]:
    """Of the entries in the log's last file that have the text."""
    indexes = []
    with max(data_dir.glob("member/wal/*.wal")).open("rb") as frames:
        while length := int.from_bytes(frames.read(8)[:7], "little"):
            record = frames.read((length + 7) // 8 * 8)
            if record.startswith(b"\x08\x02") and text in record:
                indexes.append(numbers_in(record)[11])
    return indexes


def main(words: list[str]) -> None:
    if words == ["--version"]:
        return print("etcd Version: 3.7.5")
    if any(word.startswith("--experimental-") for word in words):
        sys.exit("flag provided but not defined")
    (data_dir,) = (Path(word.partition("=")[2]) for word in words if word.startswith("--data-dir="))
    if "--force-new-cluster" in words and applied_index(data_dir) > [0, *logged_indexes(data_dir)][-1]:
        sys.exit("panic: the commit index is out of range")
    os.execvp("etcd", ["etcd", *(word.replace("--peer-skip", "--experimental-peer-skip") for word in words)])


if __name__ == "__main__":
    main(sys.argv[1:])

"""Turns Python values into the words and files that the command takes."""

import numbers
import os
from collections.abc import Sequence
from pathlib import Path
from typing import TYPE_CHECKING, Any, BinaryIO, TypeAlias, Union

from ._errors import UsageError

if TYPE_CHECKING:
    from numpy.typing import NDArray

FileName: TypeAlias = Union[str, os.PathLike[str]]
Content: TypeAlias = Union[FileName, bytes, "NDArray[Any]"]
Argument: TypeAlias = Union[FileName, float, "NDArray[Any]"]


def option_words(**values: object) -> list[str]:
    """`--name=value` for each value, `--name` for True, and nothing for None or False."""
    given = {"--" + name.replace("_", "-"): value for name, value in values.items()
             if value is not None and value is not False}
    return [flag if value is True else f"{flag}={word(value)}" for flag, value in given.items()]


def is_scalar(value: object) -> bool:
    """NumPy's truth values are no numbers to Python."""
    is_numpys_bool = type(value).__module__ == "numpy" and type(value).__name__ in ("bool", "bool_")
    return is_numpys_bool or isinstance(value, (str, os.PathLike, numbers.Number))


def word(value: object) -> str:
    """Text and numbers as what they equal. `str` would give a member's name, or as few digits as its type needs."""
    if isinstance(value, str):
        return str.__str__(value)
    if isinstance(value, (bytes, os.PathLike)):
        return os.fsdecode(value)
    if not is_scalar(value):
        raise TypeError(f"expected text, a path or a number, not {type(value).__name__}")
    if isinstance(value, numbers.Integral) and not isinstance(value, bool):
        return str(int(value))
    if isinstance(value, numbers.Complex) and not isinstance(value, numbers.Rational):
        plain = float(value) if isinstance(value, numbers.Real) else complex(value)
        if plain == value:  # or else it is a long double
            return repr(plain)
    return str(value)


def has_masked_entries(content: object) -> bool:
    """In an array, or in the rows of a list."""
    import numpy

    if isinstance(content, Sequence) and not isinstance(content, (str, bytes, memoryview)):
        return any(map(has_masked_entries, content))
    # The mask of an array of records has fields too, and so no `any`.
    return isinstance(content, numpy.ma.MaskedArray) and b"\1" in content.mask.tobytes()


def write_content(stream: BinaryIO, content: object, role: str) -> None:
    """Bytes as they are, and an array in `.npy` format."""
    if isinstance(content, (bytes, bytearray, memoryview)):
        stream.write(content)
    elif hasattr(content, "__array__"):
        import numpy

        array = numpy.asanyarray(content)
        if has_masked_entries(array):
            raise UsageError(f"{role} has masked entries, which a .npy file cannot hold; fill them first")
        numpy.save(stream, numpy.asarray(array), allow_pickle=False)
    else:
        raise TypeError(f"{role} is a path, bytes or an array, not {type(content).__name__}")


class Inputs:
    """A job's inputs that have names of their own. Those that are in memory are written to `scratch`."""

    def __init__(self, scratch: Path) -> None:
        self.named: list[dict[str, object]] = []
        self._scratch = scratch

    def add(self, name: str | None, content: object) -> None:
        """With no name, it is the standard input."""
        if name == "" or any(each["name"] == name for each in self.named):
            raise ValueError(f"each input needs a name of its own, which {name!r} is not")
        if isinstance(content, (str, os.PathLike)):
            self.named.append({"name": name, "path": word(content), "temporary": False})
            return
        path = self._scratch / f"{len(self.named)}.npy"
        with path.open("wb") as stream:
            write_content(stream, content, "an input")
        self.named.append({"name": name, "path": str(path), "temporary": True})

    def word_for(self, position: int, argument: object) -> str:
        """An array becomes an input, and the program is given its name."""
        if is_scalar(argument):
            return word(argument)
        if not hasattr(argument, "__array__"):
            raise TypeError(f"an argument is text, a path, a number or an array, not {type(argument).__name__}")
        name = f"argument-{position}.npy"
        self.add(name, argument)
        return name

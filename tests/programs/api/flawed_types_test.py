"""A type that cannot arrive whole must not compile, wherever its flaw lies, and Troth must be the one to say so."""

import os
import unittest
from concurrent.futures import ThreadPoolExecutor

from compile_test import errors_in
from generate_types import FLAWED_MEMBERS, flawed_program

SEED = int(os.environ.get("TROTH_TYPES_SEED", "1"))


class FlawedTypes(unittest.TestCase):
    def test_each_is_refused_by_troth(self) -> None:
        programs = [flawed_program(SEED * 100 + i, member) for i, member in enumerate(FLAWED_MEMBERS)]
        with ThreadPoolExecutor(4) as pool:
            for member, errors in zip(FLAWED_MEMBERS, pool.map(errors_in, programs)):
                with self.subTest(member):
                    self.assertTrue(errors)
                    self.assertIn("troth: ", errors[0])

    def test_the_same_program_compiles_without_its_flaw(self) -> None:
        self.assertEqual(errors_in(flawed_program(SEED, "")), [])


if __name__ == "__main__":
    unittest.main()

"""`troth run` takes as many variables as a direct run."""

from courier_case import COURIER, SMALL, TROTH, CourierCase, texts_in


class LargeVariablesTest(CourierCase):
    def test_they_arrive_up_to_the_limit(self) -> None:
        run = (TROTH, "run", *SMALL, "--machines", 2, "--out", self.out, COURIER, "script", "x:$TABLE_14")
        self.environment.update({f"TABLE_{index}": '"' * 100_000 for index in range(15)})
        self.assert_gives("", self.execute(*run))
        self.assertEqual(texts_in(self.out), {"x": '"' * 100_000})
        self.environment["MORE"] = "x" * 100_000
        self.assertIn("up to 1.5 MiB", self.execute(*run).stderr)

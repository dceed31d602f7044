"""What lists of jobs still leave out."""

import json

from harness import ClusterTest


class ListedResultTest(ClusterTest):
    def test_a_list_has_the_long_text_of_a_result_over_a_mebibyte(self) -> None:
        self.up()
        (self.scratch / "mesh").write_bytes(bytes(2 << 20))  # the result has a copy of it
        text = self.wait(self.submit("--repeat", 1000, "mesh"))["result"]
        self.assertEqual(len(text), 5000)
        (listed,) = json.loads(self.troth("jobs", "--json"))
        self.assertEqual(listed["state"], "done")
        self.assertIsNotNone(listed["result"], "a done job is listed with no result")
        self.assertEqual(listed["result"], text)

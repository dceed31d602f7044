"""Runs the cases of api_cases on clusters of several shapes. To repeat one: build/tests/api_cases CASE."""

import os
import unittest

from jobs import BUILD, JobTest, Shape

CASES = BUILD / "tests/api_cases"
RESULT = BUILD / "tests/api_result"
REPORT = BUILD / "tests/api_report"


class OnEveryShape(JobTest):
    shape: Shape

    def run_case(self, *words: object) -> None:
        self.assertEqual(self.result_of(self.shape, [CASES, *words]), "passed")

    def test_the_cases_pass_and_leak_nothing(self) -> None:
        self.run_case("all")

    def test_the_cluster_has_the_shape_that_was_asked_for(self) -> None:
        workers = self.shape.total_nodes * self.shape.workers // self.shape.domains
        cores = min(workers, len(os.sched_getaffinity(0)))
        self.run_case("cluster_has_shape", self.shape.domains, self.shape.total_nodes, cores)

    def test_the_job_ends_only_when_every_task_has(self) -> None:
        self.run_case("leaves_a_task_running", self.folder / "late")
        self.assertEqual((self.folder / "late").read_text(), "written")

    def test_a_failed_job_says_why(self) -> None:
        for case, mentions in {
            "fails_by_throwing": ["the pivot is zero", "thrower"],
            "fails_with_a_long_message": ["it beginsé", "é [", "bytes left out] é", "éit ends", "throws_text"],
            "fails_by_a_second_set": ["set twice"],
            "fails_by_a_second_set_elsewhere": ["a second time"],
            "fails_by_a_cycle": ["deadlock", "the hen", "the egg"],
            "fails_by_a_cycle_that_the_root_ignores": ["deadlock", "the hen", "the egg"],
            "fails_by_waiting_for_itself": ["deadlock", "my own"],
        }.items():
            with self.subTest(case):
                self.assert_fails(self.shape, [CASES, case], *mentions)

    def test_errors_that_nobody_read_are_reported(self) -> None:
        outcome = self.run_job(self.shape, [CASES, "leaves_errors_unread", 20000])
        self.assertTrue(outcome.done, outcome.text)
        if self.shape.transport:
            unread = outcome.report["unread_errors"]
            self.assertEqual((unread["count"], len(unread["first"])), (20001, 3))
            self.assertTrue(all(text.startswith("ignored; thrown for") for text in unread["first"]), unread)
        else:
            self.assertIn("no task read this error: ignored", outcome.stderr)
            self.assertIn("20001 errors", outcome.stderr)
        self.assertNotIn("caught;", outcome.stderr)

    def test_the_result_is_text_with_futures_replaced_by_their_values(self) -> None:
        result = self.result_of(self.shape, [RESULT, "two words", "", "--é"])
        self.assertEqual(result, "{[two words, , --é], [3, 4, 4], {0.1, true}, , none}")

    def test_a_result_may_hold_a_long_chain_of_futures_but_no_cycle(self) -> None:
        result = self.result_of(self.shape, [RESULT, "chain", 5000])
        self.assertTrue(result.endswith(", " + "{" * 5000 + "none" + "}" * 5001))
        self.assert_fails(self.shape, [RESULT, "ring", 37], "cycle of futures")

    def test_inputs_are_read_and_a_missing_one_is_named(self) -> None:
        contents = {"empty": b"", "binary": bytes(range(256)) * 5000}
        for name, content in contents.items():
            (self.folder / name).write_bytes(content)
        self.assertEqual(self.result_of(self.shape, [REPORT, *contents], list(contents)), "0 1280000 bytes")
        if not self.shape.transport:
            for name, content in contents.items():
                self.assertEqual((self.folder / f"{name}.copy").read_bytes(), content)
        self.assert_fails(self.shape, [REPORT, "absent.txt"], "absent.txt")

    def test_an_input_that_claims_another_size_arrives_whole(self) -> None:
        sources = {"version": "/proc/version", "cores": "/sys/devices/system/cpu/possible"}
        for name, source in sources.items():
            (self.folder / name).symlink_to(source)
        sizes = [len((self.folder / name).read_bytes()) for name in sources]
        self.assertEqual(self.result_of(self.shape, [REPORT, *sources], list(sources)), "{} {} bytes".format(*sizes))

    def test_a_file_is_read_and_returned_in_pieces(self) -> None:
        content = os.urandom(3_000_003)
        (self.folder / "whole").write_bytes(content)
        self.assertEqual(self.result_of(self.shape, [REPORT, "pieces", "whole", 10_000, 0], ["whole"]), "3000003")
        if not self.shape.transport:
            self.assertEqual((self.folder / "copy").read_bytes(), content)
            self.assertEqual((self.folder / "again").read_bytes(), content[:10_003])
        self.assert_fails(self.shape, [REPORT, "pieces", "whole", 10_000, 1], "input 'whole' has 3000003 bytes")


class OnSeveralNodes(OnEveryShape):
    def test_others_attach_set_read_and_steal_while_a_node_is_blocked(self) -> None:
        self.run_case(
            "others_attach_set_read_and_steal_while_a_node_is_blocked", self.folder, self.shape.workers
        )


class OneWorker(OnEveryShape):
    shape = Shape(nodes=1, workers=1)

    def test_smaller_priorities_run_first(self) -> None:
        self.run_case("smaller_priorities_run_first")

    def test_each_case_passes_alone(self) -> None:
        for case in self.result_of(self.shape, [CASES, "list"]).split():
            with self.subTest(case):
                self.run_case(case)


class ManyWorkers(OnEveryShape):
    shape = Shape(nodes=1, workers=6)


class ManyNodes(OnSeveralNodes):
    shape = Shape(nodes=5, workers=1)


class SharedMemory(OnSeveralNodes):
    shape = Shape(nodes=4, workers=2, transport="shm")


class Tcp(OnSeveralNodes):
    shape = Shape(nodes=4, workers=2, transport="tcp")


class Machines(OnSeveralNodes):
    shape = Shape(machines=3, nodes=2, workers=1, transport="shm")


class TwoDomains(JobTest):
    """Cases that need a second node with its own memory."""

    shape = Shape(nodes=2, workers=1, transport="tcp")

    def test_the_only_part_starts_on_the_first_node(self) -> None:
        self.result_of(self.shape, [CASES, "the_only_part_starts_on_the_first_node"])

    def test_a_value_may_nest_deeper_than_any_stack(self) -> None:
        self.result_of(self.shape, [CASES, "a_value_may_nest_deeper_than_any_stack"])

    def test_generated_types_and_matrices_arrive_whole(self) -> None:
        self.assertEqual(self.result_of(self.shape, [BUILD / "tests/api_types", "all"]), "passed")

    def test_a_long_error_is_not_copied_for_each_reader(self) -> None:
        shape = Shape(machines=2, nodes=1, workers=1, transport="shm", memory="128M")
        self.assert_fails(shape, [CASES, "fails_through_many_readers"], "singular")

    def test_a_second_set_on_another_machine_names_the_promise(self) -> None:
        self.assert_fails(self.shape, [CASES, "fails_by_a_second_set_elsewhere"], "set twice")


class SizeLimit(JobTest):
    def test_a_value_of_the_size_limit_arrives(self) -> None:
        for transport in ("shm", "tcp"):
            shape = Shape(nodes=2, workers=1, transport=transport)
            self.assertEqual(self.result_of(shape, [CASES, "a_value_of_the_size_limit_arrives"]), "passed")


del OnEveryShape, OnSeveralNodes  # so that unittest runs only their subclasses

if __name__ == "__main__":
    unittest.main()

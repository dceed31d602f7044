"""Programs that use files, libraries, threads and the processor as programs without Troth do."""

import array
import json
import os
import shutil
import subprocess
import unittest
from typing import Any

from harness import BIN, ClusterTest

BUILT = BIN.parent / "tests"
GUEST = BUILT / "process_guest"
HOST = BUILT / "process_host"  # the same, with Troth exported for its plug-ins
DESCRIPTORS = BUILT / "descriptor_guest"
PINNED = BUILT / "pinned_guest"
DOUBLE, TRIPLE = BUILT / "libprocess_library_2.so", BUILT / "libprocess_library_3.so"


class ProcessTest(ClusterTest):
    def run_directly(self, *command: object, **variables: object) -> "subprocess.CompletedProcess[str]":
        environment = {name: value for name, value in self.environment.items() if not name.endswith("_NUM_THREADS")}
        environment |= {"TROTH_WORKERS": "1"} | {name: str(value) for name, value in variables.items()}
        return subprocess.run(list(map(str, command)), env=environment, capture_output=True, text=True, timeout=90)

    def printed(self, *command: object, **variables: object) -> str:
        ended = self.run_directly(*command, **variables)
        self.assertEqual(ended.returncode, 0, ended.stderr)
        return ended.stdout.strip()

    def run_job(self, *command: object) -> Any:
        return self.wait(self.troth("submit", "--keeper-env", "OPEN", "--", *command).strip())

    def test_nodes_do_not_move_each_others_place_in_a_file_that_main_opened(self) -> None:
        table = self.scratch / "table"
        table.write_bytes(array.array("q", range(1 << 16)).tobytes())
        self.assertEqual(self.printed(GUEST, "table", table, TROTH_NODES=3), "0")
        self.troth("up", "--nodes", 3, "--workers", 1)
        self.assertEqual(self.run_job(GUEST, "table", table)["result"], "0")

    def test_nodes_keep_their_static_scratch_whatever_files_are_open(self) -> None:
        def outcome(*command: object) -> Any:
            return json.loads(self.printed(*command, TROTH_NODES=3))

        file = self.scratch / "file"
        with self.subTest("inherited"):
            script = f"exec {DESCRIPTORS} none 3<{DESCRIPTORS} 4>>{file} 5</dev/urandom 6<{self.scratch}"
            self.assertEqual(outcome("sh", "-c", script), [0, 3])
        with self.subTest("pipe"):
            self.assertEqual(outcome(DESCRIPTORS, "pipe"), [0, 3])
        with self.subTest("log"):
            self.assertEqual(outcome(DESCRIPTORS, "log", file), [0, 3])
            self.assertEqual(sorted(map(int, file.read_text().split())), list(range(300)))
        with self.subTest("a log that the root rewinds"):
            self.assertEqual(outcome(DESCRIPTORS, "rewound", file), [0, 3])
            self.assertEqual(sorted(map(int, file.read_text().split())), list(range(300)))
        with self.subTest("a log whose header the root patches"):
            self.assertEqual(outcome(DESCRIPTORS, "patched", file), [0, 3])
            self.assertEqual(sorted(map(int, file.read_text().split())), list(range(-2, 300)))
        with self.subTest("a log that may also be read"):
            self.assertEqual(outcome(DESCRIPTORS, "journal", file)[0], 0)
            self.assertEqual(sorted(map(int, file.read_text().split())), list(range(-1, 300)))
        with self.subTest("a file that is written over"):
            file.write_text("old\n")
            self.assertEqual(outcome(DESCRIPTORS, "overwrite", file)[0], 0)
            self.assertEqual(sorted(map(int, file.read_text().split())), list(range(300)))
        seeks = ("lseek", "fseek", "fseeko64", "fsetpos", "shared_fseeko64", "shared_fsetpos64", "copy", "lazily")
        for case in ("fill", *(f"fill_{seek}" for seek in seeks)):
            with self.subTest(case):
                self.assertEqual(outcome(DESCRIPTORS, case, file), [0, 3])
                self.assertEqual(file.read_bytes(), array.array("q", range(300)).tobytes())

    def test_a_socket_has_one_process_and_static_scratch_has_one_task(self) -> None:
        self.assertEqual(json.loads(self.printed(DESCRIPTORS, "socket", TROTH_NODES=3)), [0, 1])
        self.troth("up", "--machines", 2, "--nodes", 3, "--workers", 1)
        self.assertEqual(json.loads(self.run_job(DESCRIPTORS, "socket")["result"]), [0, 2])

    def test_plugins_of_one_file_name_are_not_taken_for_each_other(self) -> None:
        def copy(library: object, folder: str) -> str:
            (self.scratch / folder).mkdir()
            return str(shutil.copy(str(library), self.scratch / folder / "libscale.so"))

        double, triple, last = copy(DOUBLE, "a"), copy(TRIPLE, "b"), copy(DOUBLE, "c")
        self.environment["OPEN"] = f"{double} {triple} {last}"
        self.up(2)
        self.environment["OPEN"] = f"{triple} {double} {last}"
        self.up(3)
        report = self.run_job(HOST, "scale", double)
        self.assertEqual((report["result"], report["machines"]), ("600", 2))

    def test_a_task_that_waits_for_all_its_children_ends(self) -> None:
        self.assertEqual(self.printed(GUEST, "reap", TROTH_NODES=2), "5")

    def test_a_signal_interrupts_a_wait_for_any_child(self) -> None:
        self.assertEqual(self.printed(GUEST, "interrupt", TROTH_NODES=2), "1")

    def test_a_job_starts_while_a_thread_of_mains_waits_for_a_stream(self) -> None:
        self.assertEqual(json.loads(self.printed(DESCRIPTORS, "listen")), [0, 1])

    def test_a_program_keeps_its_globals_that_are_named_as_calls(self) -> None:
        self.assertEqual(json.loads(self.printed(DESCRIPTORS, "names")), [0, 1])

    def test_a_machine_that_numbers_its_tasks_otherwise_is_refused(self) -> None:
        self.environment["OPEN"] = f"{DOUBLE} {TRIPLE}"
        self.up(2)
        self.environment["OPEN"] = f"{TRIPLE} {DOUBLE}"
        self.up(3)
        report = self.run_job(HOST, "scale", DOUBLE)
        self.assertEqual((report["result"], report["machines"]), ("600", 2))
        self.assertRegex(report["history"][0]["ended_because"], "m2 is refused.*order_of_tasks")

    def test_a_task_of_a_library_that_a_task_opened_fails_by_name(self) -> None:
        self.assertIn("open the library in main", self.run_directly(HOST, "scale", DOUBLE, TROTH_NODES=2).stderr)

    def test_exceptions_cross_between_the_program_and_its_libraries(self) -> None:
        for case in ("catch", "throw", "end_thread"):
            with self.subTest(case):
                self.assertEqual(self.printed(GUEST, case, BUILT / "libprocess_thrower.so"), "1")

    def test_an_overflow_in_a_tasks_own_thread_names_the_task(self) -> None:
        self.assertRegex(self.run_directly(GUEST, "overflow").stderr, "SIGSEGV.*overflow_a_thread")

    def test_a_program_that_a_task_runs_leaves_the_trace_alone(self) -> None:
        self.up()
        job = self.troth("submit", "--trace", "--", GUEST, "command", f"TROTH_WORKERS=1 {BIN}/fib 3").strip()
        self.assertEqual(self.wait(job)["result"], "0")
        self.troth("trace", job, "--out", "trace.json")
        trace = (self.scratch / "trace.json").read_text()
        self.assertEqual(("run_command" in trace, "fib" in trace), (True, False))

    def test_an_opened_solver_runs_and_its_coroutines_keep_their_thread_locals(self) -> None:
        self.assertEqual(self.printed(BUILT / "process_opener", BUILT / "libprocess_solver.so", TROTH_WORKERS=4), "0")

    def test_traps_never_fire_in_the_runtime(self) -> None:
        self.up(2)
        for case in ("traps", "traps_in_main"):
            with self.subTest(case):
                report = self.run_job(GUEST, case)
                self.assertEqual((report["result"], report["attempts"]), ("50000", 1))

    @unittest.skipUnless(len(os.sched_getaffinity(0)) > 1, "needs two cores")
    def test_openmp_has_one_thread_in_a_tasks_own_thread(self) -> None:
        self.assertEqual(self.printed(BUILT / "openmp_guest"), "1")
        self.assertEqual(self.printed(BUILT / "openmp_guest", OMP_NUM_THREADS=2), "2")

    @unittest.skipUnless(len(os.sched_getaffinity(0)) > 1, "needs two cores")
    def test_no_library_pins_the_workers(self) -> None:
        cores = sorted(os.sched_getaffinity(0))
        self.up()
        for name, value in (
            ("OMP_PROC_BIND", "true"),
            ("OMP_PLACES", "threads"),
            ("GOMP_CPU_AFFINITY", cores[0]),
            ("PIN_AT_LOAD", 1),
        ):
            with self.subTest(name):
                self.assertEqual(self.printed(PINNED, **{name: value}), str(len(cores)))
                self.assertEqual(self.printed("taskset", "-c", cores[1], PINNED, **{name: value}), "1")
                job = self.troth("submit", "--env", f"{name}={value}", "--", PINNED).strip()
                self.assertEqual(self.wait(job)["result"], str(len(cores)))
        self.assertEqual(self.printed(PINNED, "pin_in_main"), "1")

    def test_a_host_may_have_more_cpus_than_a_cpu_set(self) -> None:
        self.assertEqual(self.printed(PINNED, MANY_CPUS=1), str(len(os.sched_getaffinity(0))))

    @unittest.skipUnless((BUILT / "static_blas_guest").exists(), "needs OpenBLAS")
    def test_a_static_openblas_starts_with_one_thread(self) -> None:
        for _ in range(10):
            self.assertEqual(self.printed(BUILT / "static_blas_guest"), "1")

    def test_comparing_machines_leaves_unused_code_out_of_memory(self) -> None:
        self.assertLess(int(self.printed(BUILT / "bulky_guest")), 8 << 20)

    @unittest.skipUnless(shutil.which("qemu-x86_64"), "needs QEMU")
    def test_processors_are_compared_only_where_the_code_depends_on_them(self) -> None:
        def identity(way: str, processor: str, **variables: object) -> set[str]:
            program = BUILT / f"dispatch_guest_{way}"
            return set(self.printed("qemu-x86_64", "-cpu", processor, program, "identity", **variables).split())

        def words(way: str, **variables: object) -> set[str]:
            return {word.split("=")[0] for word in identity(way, "Haswell", **variables)}

        ways = {"instructions", "estimates", "eigen_caches"}
        self.assertEqual(identity("plain", "Haswell"), identity("plain", "EPYC"))
        self.assertNotEqual(identity("instructions", "Haswell"), identity("instructions", "EPYC"))
        for way in ways:
            self.assertEqual(words(way) & ways, {way})
        self.assertFalse(words("estimates", TROTH_ANY_PROCESSOR=1) & ways)

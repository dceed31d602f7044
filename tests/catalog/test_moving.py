"""Moves of the catalog that are cut short, that must not begin, or that the operator asks of the wrong machine."""

import itertools
import os
import shutil
import signal
import socket
import time
from collections.abc import Callable

from cluster import PATIENCE_SECONDS, ClusterTest, Machine, is_running, wait_until


class Moving(ClusterTest):
    def test_a_move_that_never_reached_the_newcomers_needs_no_operator(self) -> None:
        pair = self.start_cluster(2)
        pair[1].kill()
        newcomers = [self.add_machine() for _ in range(3)]
        for machine in newcomers:
            os.mkfifo(machine.dir / "records.draft.new")  # so that it blocks as it is given the records
            wait_until(lambda: machine.health()["backend"], f"{machine.name} has been heard")
        pair[1].join(pair[0])
        wait_until(lambda: all(each.health()["backend"] == "etcd" for each in pair), "the old holders have moved")
        self.kill_all()
        for machine in newcomers:
            (machine.dir / "records.draft.new").unlink()
        pair[0].start("resume")
        for machine in self.machines[1:]:
            machine.join(pair[0])
        self.assertEqual(pair[0].keys(), {"job 0"})

    def interrupt_a_renewal(self) -> list[Machine]:
        first, second, third = self.start_cluster(3)
        self.wait_for_holders("etcd", self.machines)
        self.sound_records = (third.dir / "records").read_bytes()
        os.mkfifo(third.dir / "pipe")
        (third.dir / "pipe").rename(third.dir / "records")  # so that it blocks as it is sealed
        members = [pid for each in (first, second) for pid in each.etcd_pids()]
        first.process.ask({"verb": "end_era"})
        wait_until(lambda: not any(map(is_running, members)), "the others are sealed")
        return self.machines

    def test_a_death_while_a_working_era_is_ended_stops_nothing(self) -> None:
        first, second, third = self.interrupt_a_renewal()
        third.kill()
        second.put("job 1")
        (third.dir / "records").unlink()
        third.join(first)
        self.wait_for_holders("etcd", self.machines)
        self.assertEqual(third.keys(), {"job 0", "job 1"})

    def end_the_wait_of(self, third: Machine) -> None:
        with (third.dir / "records").open("r+b", buffering=0):
            (third.dir / "pipe").write_bytes(self.sound_records)
            (third.dir / "pipe").rename(third.dir / "records")

    def test_nor_does_that_of_the_holder_that_ends_it(self) -> None:
        first, second, third = self.interrupt_a_renewal()
        first.kill()
        self.end_the_wait_of(third)
        second.put("job 1")
        first.join(second)
        self.wait_for_holders("etcd", self.machines)
        self.assertEqual(first.keys(), {"job 0", "job 1"})

    def test_nor_does_its_pause_and_it_undoes_nothing_when_it_wakes(self) -> None:
        first, second, third = self.interrupt_a_renewal()
        first.send(signal.SIGSTOP)
        self.end_the_wait_of(third)
        second.put("job 1")
        first.send(signal.SIGCONT)
        self.wait_for_holders("etcd", self.machines)
        self.assertEqual(first.keys(), {"job 0", "job 1"})

    def test_the_dead_one_is_waited_for_if_another_has_restarted(self) -> None:
        first, second, third = self.interrupt_a_renewal()
        second.kill()
        was_dropped_first = third.name not in first.health()["holders"]
        third.kill()
        second.join(first)
        if not was_dropped_first:
            self.assert_stalled(second, "waiting for m2")

    def test_a_former_holder_that_is_out_of_touch_drops_its_copy_of_an_ended_era(self) -> None:
        (first, _, former), _ = self.replace_a_holder()
        former.join(first)
        wait_until(lambda: former.name not in former.health()["holders"], "it knows that it was replaced")
        former.process.ask({"verb": "stay_aloof"})
        self.assertTrue((former.dir / "records").exists())
        for machine in (former, first):
            machine.process.ask({"verb": "end_era"})
        wait_until(lambda: not (former.dir / "records").exists(), "it drops its copy")
        self.assertEqual(first.keys(), {"job 0"})

    def test_an_etcd_that_can_lose_writes_is_not_used(self) -> None:
        program = self.root / "etcd"
        real = shutil.which("etcd")
        program.write_text(f'#!/bin/sh\n[ "$1" = --version ] && echo "etcd Version: 3.5.1" || exec {real} "$@"\n')
        program.chmod(0o700)
        first, *_ = self.start_cluster(3, etcd=str(program))
        self.assertEqual(first.health()["backend"], "mirror")
        self.assertIn("3.5.0 to 3.5.2", first.health()["problem"])

    def test_three_holders_of_which_two_have_lost_etcd_go_on_in_files(self) -> None:
        first, *others = self.start_cluster(3)
        self.wait_for_holders("etcd", self.machines)
        for machine in others:
            machine.send(signal.SIGSTOP)
        self.kill_all()
        first.start("resume")
        for machine in others:
            machine.join(first, etcd="no-such-program")
        self.assertEqual((first.keys(), first.health()["backend"]), ({"job 0"}, "mirror"))

    def test_a_disk_from_when_it_was_alone_is_called_back(self) -> None:
        (first,) = self.start_cluster(1)
        wait_until((first.dir / "peers").exists, "it has noted its port")
        first.back_up_disk()
        others = [self.add_machine() for _ in range(4)]
        self.wait_for_holders("etcd", self.machines)
        first.kill()
        self.wait_for_holders("etcd", others)
        others[0].put("job 1")
        first.restore_old_disk()
        first.start("resume")
        wait_until(lambda: first.keys() == {"job 0", "job 1"}, "it has caught up")

    def test_it_is_called_several_times_while_it_would_listen(self) -> None:
        (first,) = self.start_cluster(1)
        self.add_machine()
        self.wait_for_holders("mirror", self.machines)
        first.kill()
        host, port = first.process.contact.split(":")
        calls: list[float] = []
        with socket.create_server((host, int(port))) as listener:
            listener.settimeout(PATIENCE_SECONDS)
            began = time.monotonic()
            while sum(call > began + 4 for call in calls) < 8:  # by when the news of its loss is old
                listener.accept()[0].close()
                calls.append(time.monotonic())
        gaps = [later - earlier for earlier, later in itertools.pairwise(calls[-8:])]
        self.assertLess(min(gaps), 0.25, "it listens for only half a second")

    def test_an_override_on_a_machine_that_fell_behind_does_not_undo_the_others_writes(self) -> None:
        self.override_behind_the_others(lambda each: each.send(signal.SIGSTOP), lambda each: each.send(signal.SIGCONT))

    def test_nor_does_it_if_they_were_off(self) -> None:
        self.override_behind_the_others(lambda _: self.kill_all(), lambda each: each.start("resume"))

    def override_behind_the_others(self, leave: Callable[[Machine], None], back: Callable[[Machine], None]) -> None:
        *lost, stale = self.start_cluster(3)
        self.wait_for_holders("etcd", self.machines)
        self.assertEqual(stale.keys(), {"job 0"})
        stale.kill()
        heirs = [self.add_machine() for _ in range(3)]
        for count, machine in enumerate(lost):
            self.wait_for_holders("etcd", lost[count:] + heirs)
            machine.kill()
        self.wait_for_holders("etcd", heirs)
        heirs[0].put("job 1")
        for machine in heirs:
            leave(machine)
        stale.start("resume")

        def has_gone_on_alone() -> bool:
            stale.process.ask({"verb": "give_up_on", "machines": [machine.name for machine in lost]})
            return bool(stale.list("job", 0.5).get("records"))

        wait_until(has_gone_on_alone, "it answers")
        for machine in heirs:
            back(machine)
        stale.process.ask({"verb": "introduce", "contact": heirs[0].process.contact})
        wait_until(lambda: heirs[0].name in stale.health()["holders"], "the sides have met")
        for machine in (*heirs, stale):
            self.assertEqual(machine.keys(), {"job 0", "job 1"})

    def test_a_forgotten_machine_that_had_reached_a_later_era_displaces_nothing(self) -> None:
        lost, survivor = self.start_cluster(2)
        survivor.back_up_disk()
        for _ in range(3):
            survivor.kill()
            survivor.join(lost)
            survivor.put("job 0")
        self.kill_all()
        survivor.restore_old_disk()
        survivor.start("resume")
        survivor.process.ask({"verb": "give_up_on", "machines": [lost.name]})
        survivor.put("job 1")
        lost.join(survivor)
        self.wait_for_holders("mirror", self.machines)
        self.assertEqual(lost.keys(), {"job 0", "job 1"})

    def test_a_restart_does_not_wait_for_a_holder_that_has_just_been_forgotten(self) -> None:
        lost, *others = self.start_cluster(3)
        lost.kill()
        others[0].process.ask({"verb": "note_forgotten", "machines": [lost.name]})
        self.kill_all()
        for machine in others:
            machine.start("resume")
        self.assertEqual(others[0].keys(), {"job 0"})

    def test_two_sides_that_each_gave_up_the_other_become_one(self) -> None:
        pair = self.start_cluster(2)
        self.kill_all()
        for machine, other in (pair, reversed(pair)):
            machine.start("resume")
            machine.process.ask({"verb": "give_up_on", "machines": [other.name]})
            machine.put(f"job of {machine.name}")
            machine.kill()
        pair[0].start("resume")
        pair[1].join(pair[0])
        self.wait_for_holders("mirror", pair)
        pair[0].put("job 1")
        self.assertEqual(pair[0].keys(), pair[1].keys())

    def test_the_operators_word_does_not_outlast_the_trouble(self) -> None:
        first, *others = self.start_cluster(3)
        names = [machine.name for machine in others]
        for replaced in (False, True):
            self.wait_for_holders("etcd", self.machines)
            first.process.ask({"verb": "give_up_on", "machines": names})
            for machine in others if replaced else ():
                machine.kill()
                wait_until(lambda: machine.name not in first.health()["holders"], "it is removed")
                machine.join(first)
                self.wait_for_holders("etcd", self.machines)
            time.sleep(2)  # in which the others are heard
            for machine in others:
                machine.send(signal.SIGSTOP)
            self.assert_stalled(first, "waiting for m1, m2")
            for machine in others:
                machine.send(signal.SIGCONT)

    def test_a_copy_that_runs_elsewhere_leaves_the_original_alone(self) -> None:
        originals = self.start_cluster(2)
        self.wait_for_holders("mirror", originals)
        self.kill_all()
        copies = [Machine(self.root, index) for index in (2, 3)]
        self.machines += copies
        for original, copy in zip(originals, copies):
            shutil.copytree(original.dir, copy.dir)
            copy.name = copy.options["name"] = original.name
        copies[0].start("resume")
        copies[1].join(copies[0])
        for _ in range(2):  # which leaves the copy in a later era than the original will reach
            copies[0].put("job of the copy")
            copies[1].kill()
            copies[1].join(copies[0])
        copies[0].put("job of the copy")
        originals[0].start("resume")
        originals[1].join(originals[0])
        originals[0].put("job 1")
        copies[1].kill()
        self.assert_stalled(copies[0], "waiting for m1")
        self.assertEqual(originals[0].keys(), {"job 0", "job 1"})

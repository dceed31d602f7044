"""The catalog on three machines or more, with real etcd."""

import os
import random
import re
import shutil
import signal
import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import later_etcd
from cluster import ClusterTest, Machine, Status, await_in_log, is_running, wait_until
from history import History


def find_last_entry(log: Path) -> tuple[int, bytes]:
    """Where its frame starts, and its record. src/catalog/etcd_log.cpp describes the frames."""
    last = (0, b"")
    with log.open("rb") as frames:
        while length := int.from_bytes(frames.read(8)[:7], "little"):
            start, record = frames.tell() - 8, frames.read((length + 7) // 8 * 8)
            if record.startswith(b"\x08\x02"):
                last = (start, record)
    return last


def drop_last_entry(machine: Machine) -> None:
    """As if it had stopped just before that came."""
    log = next(machine.dir.glob("etcd-*/member/wal/*.wal"))
    size = log.stat().st_size
    os.truncate(log, find_last_entry(log)[0])
    os.truncate(log, size)


def hide_from(database: Path, key: bytes) -> None:
    """Lowers the count of each leaf page that has `key`, which drops it and the later entries of that page."""
    contents = bytearray(database.read_bytes())
    hidden = 0
    for page in range(0, len(contents), 4096):
        flags, count = struct.unpack_from("<HH", contents, page + 8)
        for index in range(count if flags == 2 and key in contents[page : page + 4096] else 0):
            entry = page + 16 * (index + 1)
            is_bucket, offset, key_bytes, value_bytes = struct.unpack_from("<IIII", contents, entry)
            if not is_bucket and key in contents[entry + offset : entry + offset + key_bytes + value_bytes]:
                struct.pack_into("<H", contents, page + 10, index)
                hidden += 1
                break
    assert hidden > 0
    database.write_bytes(contents)


def seats(machine: Machine) -> set[str]:
    """The identities that the machine's disk holds. Each names one etcd member."""
    return {folder.name for folder in machine.dir.glob("etcd-*")}


class WithAQuorum(ClusterTest):
    def rejoin(self, machine: Machine, old_seats: set[str]) -> None:
        machine.join(next(other for other in self.machines if other.up))
        wait_until(lambda: seats(machine) - old_seats, f"{machine.name} has a new identity")
        self.wait_for_holders("etcd", self.machines)

    def test_each_member_in_turn_returns_with_any_disk(self) -> None:
        first, second, third = self.start_cluster(3)
        with History(self.machines) as clients:
            second.back_up_disk()
            for victim, spoil in (
                (first, None),
                (second, Machine.restore_old_disk),
                (third, Machine.wipe_disk),
            ):
                old_seats = seats(victim)
                victim.kill()
                clients.wait_for_writes()
                if spoil:
                    spoil(victim)
                self.rejoin(victim, old_seats)

    def test_etcd_dies_with_its_keeper_and_is_replaced_if_it_dies_alone(self) -> None:
        first, second, _ = self.start_cluster(3)
        with History(self.machines):
            (etcd,) = first.etcd_pids()
            old_seats = seats(first)
            first.process.child.kill()
            wait_until(lambda: not is_running(etcd), "etcd is gone")
            first.up = False
            first.process.end()
            self.rejoin(first, old_seats)

            old_seats = seats(second)
            os.kill(second.etcd_pids()[0], signal.SIGKILL)
            wait_until(lambda: seats(second) - old_seats, "a new member starts")
            self.wait_for_holders("etcd", self.machines)

    def test_a_paused_member_is_replaced_on_another_machine(self) -> None:
        first, *others = self.start_cluster(3)
        spare = self.add_machine()
        self.assertEqual(spare.keys(), {"job 0"})
        with History(self.machines):
            first.send(signal.SIGSTOP)
            self.wait_for_holders("etcd", [*others, spare])
            spare.put("job 1")
            first.send(signal.SIGCONT)
            self.assertEqual(first.keys(), {"job 0", "job 1"})
            wait_until(lambda: not first.etcd_pids(), "the removed member stops")

    def test_members_whose_logs_decay_as_they_run_are_replaced_one_at_a_time(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        old_seats = {seat for machine in machines[:2] for seat in seats(machine)}
        for machine in machines[:2]:
            with next(machine.dir.glob("etcd-*/member/wal/*.wal")).open("r+b") as log:
                log.seek(log.read(1 << 20).index(b"job 0"))
                log.write(b"wrong")
        for machine in machines[:2]:
            wait_until(lambda: seats(machine) - old_seats, f"{machine.name} has a new member")
        self.wait_for_holders("etcd", machines)
        self.kill_all()
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0"})

    def test_the_last_two_members_give_listings_while_keys_are_added(self) -> None:
        writer, reader, lost = self.start_cluster(3)
        lost.kill()
        self.wait_for_holders("etcd", [writer, reader])
        with ThreadPoolExecutor(1) as background:
            writes = [background.submit(writer.put, f"job {number}") for number in range(100)]
            while not writes[-1].done():
                self.assertEqual(reader.list("job", 20)["status"], Status.OK)

    def test_a_new_machine_waits_for_the_only_one_that_it_knows(self) -> None:
        first, second, _ = self.start_cluster(3)
        first.send(signal.SIGSTOP)
        patient = self.add_machine()
        second.put("job 1")
        self.assert_stalled(patient, "no machine with a copy has answered")
        first.send(signal.SIGCONT)
        self.assertEqual(patient.keys(), {"job 0", "job 1"})

    def test_a_new_machine_whose_only_contact_died_can_be_given_another(self) -> None:
        first, second, _ = self.start_cluster(3)
        first.send(signal.SIGSTOP)
        orphan = self.add_machine()
        first.kill()
        second.put("job 1")
        self.assert_stalled(orphan, "no machine with a copy has answered")
        orphan.kill()
        orphan.join(second)
        self.assertEqual(orphan.keys(), {"job 0", "job 1"})

    def test_a_cluster_grows_from_one_machine_and_shrinks_to_two(self) -> None:
        self.start_cluster(1)
        with History(self.machines):
            for backend, holders in (("mirror", 2), ("etcd", 3), ("etcd", 3), ("etcd", 5), ("etcd", 5)):
                self.assertEqual(self.add_machine().keys(), {"job 0"})
                self.wait_for_holders(backend, self.machines[:holders])
            for count in range(1, 5):
                self.machines[count - 1].kill()
                self.wait_for_holders("etcd", self.machines[count:])
            # The last two need none of the others, even to restart.
            self.kill_all()
            self.machines[4].start("resume")
            self.machines[5].start("resume")
            self.wait_for_holders("mirror", self.machines[4:])


class WithoutAQuorum(ClusterTest):
    def test_an_old_disk_and_a_laggard_cannot_outvote_the_only_copy(self) -> None:
        witness, forgetful, laggard = self.start_cluster(3)
        forgetful.back_up_disk()
        laggard.send(signal.SIGSTOP)
        witness.put("job 1")
        self.kill_all()
        forgetful.restore_old_disk()
        forgetful.start("resume")
        laggard.join(forgetful)
        self.assert_stalled(forgetful, f"waiting for {witness.name}")
        witness.join(laggard)
        self.assertEqual(forgetful.keys(), {"job 0", "job 1"})

    def found_past_a_newer_holder(self) -> tuple[list[Machine], Machine]:
        """The first holders go on from backups, and then one that had joined them since returns."""
        first, late = self.replace_a_holder()
        late.put("job 1")
        await_in_log(late, "job 1")
        self.kill_all()
        for machine in first:
            machine.restore_old_disk()
            machine.start("resume")
        self.assertEqual(first[0].keys(), {"job 0"})
        late.start("resume")
        for machine in self.machines:
            self.assert_stalled(machine, f"{late.name} has writes that it lacks")
        return first, late

    def test_a_newer_holder_that_returns_late_stops_the_catalog_and_can_be_gone_on_from(self) -> None:
        first, late = self.found_past_a_newer_holder()
        for machine in first:
            machine.kill()

        def forget_them() -> bool:
            """As `troth forget` does, until the catalog answers."""
            late.process.ask({"verb": "give_up_on", "machines": [machine.name for machine in first]})
            return bool(late.list("job", 2)["status"] == Status.OK)

        wait_until(forget_them, "it goes on alone")
        self.assertEqual(late.keys(), {"job 0", "job 1"})
        for machine in first:
            machine.join(late)
        for machine in first:
            wait_until(lambda: late.name in machine.health()["holders"], f"{machine.name} has come over")
            self.assertEqual(machine.keys(), {"job 0", "job 1"})

    def test_the_operator_may_give_up_that_holders_writes_instead(self) -> None:
        first, late = self.found_past_a_newer_holder()
        late.kill()
        late.wipe_disk()
        late.join(first[0])
        late.put("job 2")
        self.assertEqual(first[1].keys(), {"job 0", "job 2"})

    def test_the_last_write_survives_a_crash_of_every_machine(self) -> None:
        machines = self.start_cluster(3)
        for number in range(1, 4):
            machines[number % 3].put(f"job {number}")
            self.kill_all()
            for machine in machines:
                machine.start("resume")
            self.assertEqual(machines[0].keys(), {f"job {each}" for each in range(number + 1)})

    def test_a_promoted_learner_can_be_the_only_disk_left(self) -> None:
        first, second, third = self.start_cluster(3)
        old_seats = seats(third)
        third.kill()
        # etcd keeps 5,000 entries, so after this many the learner begins from a snapshot.
        with ThreadPoolExecutor(32) as writers:
            list(writers.map(lambda number: (first, second)[number % 2].put("filler"), range(6100)))
        third.join(first)
        wait_until(lambda: seats(third) - old_seats, "it has a new identity")
        self.wait_for_holders("etcd", self.machines)
        for number in range(300):  # more than one transaction can load into the next era
            third.put(f"job {number}", "x" * 5000)
        await_in_log(third, "job 299")
        self.kill_all()
        first.wipe_disk()
        second.wipe_disk()
        third.start("resume")
        first.join(third)
        second.join(third)
        self.assert_stalled(third, "old or empty")
        third.process.ask({"verb": "give_up_on", "machines": [first.name]})
        self.assertEqual(len(first.keys()), 300)

    def test_two_disks_wiped_under_a_live_holder_lose_nothing(self) -> None:
        *wiped, survivor = self.start_cluster(3)
        survivor.put("job 1")
        await_in_log(survivor, "job 1")
        self.wait_for_holders("etcd", self.machines)
        for machine in wiped:
            machine.send(signal.SIGSTOP)
        for machine in wiped:
            machine.kill()
            machine.wipe_disk()
            machine.join(survivor)
        self.assert_stalled(survivor, "old or empty")
        for machine in wiped:
            self.assertEqual(machine.list("", 1)["status"], Status.UNAVAILABLE)
        survivor.process.ask({"verb": "give_up_on", "machines": [machine.name for machine in wiped]})
        for machine in self.machines:
            self.assertEqual(machine.keys(), {"job 0", "job 1"})

    def test_the_operator_can_give_up_on_a_majority(self) -> None:
        first, second, third = self.start_cluster(3)
        third.put("job 1")
        await_in_log(third, "job 1")
        outsider = self.add_machine()
        self.assertEqual(outsider.keys(), {"job 0", "job 1"})
        self.kill_all()
        third.start("resume")
        outsider.join(third)
        self.assert_stalled(outsider, "troth forget m0 m1")
        outsider.process.ask({"verb": "give_up_on", "machines": [first.name, second.name]})
        outsider.put("job 2")
        first.join(outsider)
        self.assertEqual(first.keys(), {"job 0", "job 1", "job 2"})

    def test_the_operator_can_keep_giving_up_on_a_silent_majority(self) -> None:
        *lost, survivor = self.start_cluster(3)
        self.assertEqual(survivor.keys(), {"job 0"})
        for machine in lost:
            machine.send(signal.SIGSTOP)
        self.assert_stalled(survivor, "troth forget m0 m1")

        def revived() -> bool:
            for _ in range(10):
                survivor.process.ask({"verb": "give_up_on", "machines": ["m0", "m1"]})
            return bool(survivor.list("job", 0.1).get("records"))

        wait_until(revived, "the survivor answers alone")

    def test_a_damaged_log_counts_as_an_old_disk(self) -> None:
        machines = self.start_cluster(3)
        with History(machines):
            self.kill_all()
            with next(machines[2].dir.glob("etcd-*/member/wal/*.wal")).open("r+b") as log:
                log.seek(1500)
                log.write(b"damage")
            for machine in machines:
                machine.start("resume")

    def spoil_write(self, machines: list[Machine], key: str, spoil: Callable[[int], tuple[int, bytes]]) -> None:
        """`spoil` is given the key's place in a log, and says what to write where."""
        for machine in machines:
            with next(machine.dir.glob("etcd-*/member/wal/*.wal")).open("r+b") as log:
                place, junk = spoil(log.read(1 << 20).index(key.encode()))
                log.seek(place)
                log.write(junk)

    def stop_with_a_long_write_in_every_log(self) -> list[Machine]:
        """It is their last entry. A start in which another comes after it must survive damage too, and is made anew."""
        for _ in range(10):
            machines = self.start_cluster(3)
            self.wait_for_holders("etcd", machines)
            machines[0].put("job 1", "x" * 4000)
            logs = list(self.root.glob("m*/etcd-*/member/wal/*.wal"))
            wait_until(lambda: all(b"x" * 4000 in log.read_bytes() for log in logs), "every log has the write")
            self.kill_all()
            if all(b"job 1" in find_last_entry(log)[1] for log in logs):
                return machines
            self.spoil_write(machines[:1], "job 1", lambda place: (place, b"wrong"))
            for machine in machines:
                machine.start("resume")
            self.assertEqual(machines[0].keys(), {"job 0", "job 1"})
            self.kill_all()
            for folder in self.root.iterdir():
                shutil.rmtree(folder)
        self.fail("the catalog keeps writing")

    def test_damage_to_a_quorum_of_logs_waits_for_the_operator(self) -> None:
        machines = self.stop_with_a_long_write_in_every_log()
        self.spoil_write(machines[:2], "job 1", lambda place: (place, b"wrong"))
        drop_last_entry(machines[2])
        for machine in machines:
            machine.start("resume")
        self.assert_stalled(machines[0], "troth forget m0 m1")

    def test_a_write_that_is_damaged_in_every_log_waits_for_the_operator(self) -> None:
        machines = self.stop_with_a_long_write_in_every_log()
        self.spoil_write(machines, "job 1", lambda place: (place, b"wrong"))
        for machine in machines:
            machine.start("resume")
        self.assert_stalled(machines[0], "troth forget m0 m1 m2")

    def test_a_later_etcd_starts_and_recovers_a_write_that_only_its_database_has(self) -> None:
        etcd = self.root / "etcd"
        etcd.write_text(f'#!/bin/sh\nexec {sys.executable} -IS {later_etcd.__file__} "$@"\n')
        etcd.chmod(0o700)
        machines = self.start_cluster(3, str(etcd))
        self.wait_for_holders("etcd", machines)
        machines[0].put("job 1", "x" * 4000)
        self.await_in_databases("x" * 4000)
        self.kill_all()
        self.spoil_write(machines, "job 1", lambda place: (place, b"wrong"))
        for machine in machines:
            machine.start("resume", etcd=str(etcd))
        self.assert_stalled(machines[0], "troth forget m0 m1 m2")

        def forget_them() -> bool:
            for machine in machines:
                machine.process.ask({"verb": "give_up_on", "machines": ["m0", "m1", "m2"]})
            return bool(machines[0].list("job", 2)["status"] == Status.OK)

        wait_until(forget_them, "it goes on")
        self.assertEqual(machines[0].keys(), {"job 0", "job 1"})

    def test_a_last_write_that_is_damaged_in_a_quorum_of_logs_is_taken_from_the_third(self) -> None:
        machines = self.stop_with_a_long_write_in_every_log()
        self.spoil_write(machines[:2], "job 1", lambda place: (place, b"wrong"))
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0", "job 1"})

    def test_logs_that_are_damaged_in_different_writes_mend_each_other(self) -> None:
        """The sound log lacks the last write, and the only intact copy of that comes after damage."""
        machines = self.stop_with_a_long_write_in_every_log()
        self.spoil_write(machines[:1], "job 1", lambda place: (place, b"wrong"))
        drop_last_entry(machines[1])
        self.spoil_write(machines[2:], "job 0", lambda place: (place, b"wrong"))
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0", "job 1"})

    def test_old_damage_to_a_quorum_of_logs_needs_no_operator_if_a_sound_log_is_as_new(self) -> None:
        machines = self.stop_with_a_long_write_in_every_log()
        self.spoil_write(machines[:2], "job 0", lambda place: (place, b"wrong"))
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0", "job 1"})

    def test_a_length_that_reaches_past_the_end_of_a_log_is_damage(self) -> None:
        machines = self.stop_with_a_long_write_in_every_log()
        for machine in machines[:2]:
            with next(machine.dir.glob("etcd-*/member/wal/*.wal")).open("r+b") as log:
                second = 8 + (int.from_bytes(log.read(7), "little") + 7) // 8 * 8
                log.seek(second + 2)
                log.write(b"\x10")
        for machine in machines:
            machine.start("resume")
        self.assert_stalled(machines[0], "troth forget m0 m1")

    def test_a_write_that_a_crash_tore_in_every_log_needs_no_operator(self) -> None:
        machines = self.stop_with_a_long_write_in_every_log()
        self.spoil_write(machines, "job 1", lambda place: (place // 512 * 512 + 1024, bytes(512)))
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys() - {"job 1"}, {"job 0"})  # etcd's database may have the torn write

    def test_writes_that_one_database_hides_are_taken_from_the_others(self) -> None:
        machines = self.start_cluster(3)
        expected = {"job 0"}
        for victim in machines:
            self.wait_for_holders("etcd", machines)
            key = f"job of {victim.name}"
            expected.add(key)
            victim.put(key)
            others = {f"other {each}": f"after {victim.name}" * 20 for each in range(8)}
            self.assertEqual(victim.commit({}, others, 30)["status"], Status.OK)
            self.await_in_databases(others["other 0"])
            self.kill_all()
            hide_from(next(victim.dir.glob("etcd-*/member/snap/db")), key.encode())
            for machine in machines:
                machine.start("resume")
            self.assertEqual(machines[0].keys(), expected)

    def hide_a_write_from_every_database(
        self, machines: list[Machine], spoil: Callable[[Path, bytes], None] = hide_from
    ) -> None:
        machines[0].put("job 1")
        machines[0].commit({}, {f"other {each}": "later" * 40 for each in range(8)}, 30)
        databases = list(self.root.glob("m*/etcd-*/member/snap/db"))
        self.await_in_databases("other 7")
        self.kill_all()
        for database in databases:
            spoil(database, b"job 1")

    def test_a_write_that_every_database_hides_is_taken_from_the_log(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        self.hide_a_write_from_every_database(machines)
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0", "job 1"})

    def test_so_is_one_that_etcd_cannot_parse_in_any_database(self) -> None:
        def spoil_tag(database: Path, key: bytes) -> None:
            database.write_bytes(re.sub(rb"\n(.\w{16}/\w+/%s)" % key, b"\x0f\\1", database.read_bytes(), flags=re.S))

        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        self.hide_a_write_from_every_database(machines, spoil_tag)
        for machine in machines:
            machine.start("resume")
        self.assertEqual(machines[0].keys(), {"job 0", "job 1"})

    def test_if_the_logs_no_longer_have_it_the_catalog_waits_for_the_operator(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        for _ in range(2100):  # etcd keeps its log back to its last snapshot
            machines[0].put("small")
        for _ in range(220):
            machines[0].put("large", "x" * 900_000)
            if len(list(machines[0].dir.glob("etcd-*/member/wal/*.wal"))) > 1:
                break
        for _ in range(2100):
            machines[0].put("small")
        self.hide_a_write_from_every_database(machines)
        for machine in machines:
            min(machine.dir.glob("etcd-*/member/wal/*.wal")).unlink()  # as etcd does when it has two more
            machine.start("resume")
        self.assert_stalled(machines[0], "a record is damaged in every copy")

    def test_copies_that_could_not_be_read_for_a_while_are_tried_again(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        self.kill_all()
        folders = list(self.root.glob("m*/etcd-*/member/snap"))
        for folder in folders:
            folder.rename(folder.with_name("away"))
        for machine in machines:
            machine.start("resume")
        wait_until(lambda: any("damaged" in each.health()["problem"] for each in machines), "all are given up")
        for folder in folders:
            folder.with_name("away").rename(folder)
        self.assertEqual(machines[0].keys(), {"job 0"})

    def test_one_readable_copy_is_found_among_four_that_are_not(self) -> None:
        *damaged, sound = self.start_cluster(5)
        self.wait_for_holders("etcd", self.machines)
        self.assertEqual(sound.keys(), {"job 0"})
        self.kill_all()
        for machine in damaged:
            next(machine.dir.glob("etcd-*/member/snap")).rename(machine.dir / "away")
        for machine in self.machines:
            machine.start("resume")

        def revived() -> bool:
            # The sound copy may lack the others' last entry, which only the operator can excuse.
            for machine in self.machines:
                machine.process.ask({"verb": "give_up_on", "machines": [each.name for each in damaged]})
            return bool(sound.list("job", 0.5).get("records"))

        wait_until(revived, "the catalog answers")
        self.assertEqual(sound.keys(), {"job 0"})

    def test_random_faults(self) -> None:
        choose = random.Random(int(os.environ.get("CATALOG_SEED", "1")))
        machines = self.start_cluster(int(os.environ.get("CATALOG_MACHINES", "4")))
        may_spoil = True  # one disk at a time: the catalog stops for the operator if a quorum is empty
        with History(machines) as clients:
            for _ in range(int(os.environ.get("CATALOG_ROUNDS", "5"))):
                victims = choose.sample(machines, choose.randint(1, len(machines) - 1))
                for victim in victims:
                    victim.send(signal.SIGSTOP)
                    time.sleep(choose.random() ** 3)
                for victim in victims:
                    if choose.random() < 0.3:
                        victim.send(signal.SIGCONT)
                    else:
                        victim.kill()
                        if may_spoil and choose.random() < 0.5:
                            may_spoil = False
                            victim.wipe_disk()
                        victim.join(next(other for other in machines if other.up))
                    time.sleep(choose.random() ** 3)
                if choose.random() < 0.7:  # otherwise the next fault comes during recovery
                    clients.wait_for_writes()
                    holders = {name for machine in machines for name in machine.health()["holders"]}
                    may_spoil = all((self.root / name / "records").exists() for name in holders)

"""Holders that go on from backups, and a later holder that returns afterwards."""

import re
import signal

from cluster import ClusterTest, Machine, Status, wait_until


class ForkCase(ClusterTest):
    etcd = "etcd"

    def restart(self, machines: list[Machine], times: int) -> None:
        """Each time begins an era."""
        for _ in range(times):
            self.kill_all()
            for machine in machines:
                machine.start("resume", etcd=self.etcd)
            machines[0].put("job 0")

    def go_back(self, machines: list[Machine]) -> None:
        self.kill_all()
        for machine in machines:
            machine.restore_old_disk()
        self.restart(machines, 1)
        self.assertEqual(machines[0].keys(), {"job 0"})

    def come_back(self, late: Machine) -> None:
        late.join(self.machines[0], self.etcd)

    def assert_all_have(self, *jobs: str) -> None:
        last = "job after"
        wait_until(lambda: len({str(sorted(each.health()["holders"])) for each in self.machines}) == 1, "they agree")
        self.machines[-1].put(last)
        for machine in self.machines:
            self.assertEqual(machine.keys(), {"job 0", *jobs, last}, machine.name)

    def assert_disputed(self, *machines: Machine) -> None:
        for machine in machines:
            self.assert_stalled(machine, "has writes that it lacks")

    def give_up_on(self, lost: list[Machine], on: Machine) -> None:
        def answers() -> bool:
            on.process.ask({"verb": "give_up_on", "machines": [machine.name for machine in lost]})
            return bool(on.list("job", 2)["status"] == Status.OK)

        for machine in lost:
            machine.kill()
        wait_until(answers, "it goes on without them")


class InEtcd(ForkCase):
    def test_a_later_holder_with_no_later_write_stops_nothing(self) -> None:
        first, late = self.replace_a_holder()
        self.go_back(first)
        first[0].put("job 2")
        self.come_back(late)
        self.assert_all_have("job 2")

    def test_nor_does_one_that_has_been_forgotten(self) -> None:
        first, late = self.replace_a_holder()
        late.put("job 1")
        self.go_back(first)
        first[1].process.ask({"verb": "note_forgotten", "machines": [late.name]})
        first[0].put("job 2")
        self.restart(first, 1)
        self.come_back(late)
        self.assert_all_have("job 2")

    def test_one_that_has_reached_a_later_era_does_not_undo_the_others_writes(self) -> None:
        first, late = self.replace_a_holder()
        late.put("job 1")
        self.restart([*first[:2], late], 2)
        self.go_back(first)
        first[0].put("job 2")
        self.come_back(late)
        self.assert_disputed(*self.machines)

    def test_a_former_holder_does_not_take_the_side_of_a_past_that_it_has_only_heard_of(self) -> None:
        holders = self.start_cluster(3)
        self.wait_for_holders("etcd", holders)
        bystander = self.add_machine()
        for machine in holders:
            machine.back_up_disk()
        self.restart([*holders, bystander], 3)
        self.assertEqual(bystander.keys(), {"job 0"})
        lost_era, notes = holders[0].health()["era"], bystander.dir / "peers"
        wait_until(lambda: bytes([lost_era]) in re.findall(rb"era(.)", notes.read_bytes(), re.S), "it has noted that")
        self.go_back(holders)
        *staying, former = holders
        former.process.ask({"verb": "begin_leaving"})
        wait_until(lambda: all(len(each.health()["holders"]) == 2 for each in holders), "it has left")
        for machine in staying:
            machine.send(signal.SIGSTOP)
        bystander.join(former)
        wait_until(lambda: former.health()["era"] == lost_era, "it has heard of the lost past")
        for machine in staying:
            machine.send(signal.SIGCONT)
        wait_until(lambda: staying[0].health()["era"] > lost_era, "the catalog has passed that")
        self.assert_all_have()

    def test_one_that_left_in_an_idle_era_many_restarts_ago_stops_nothing(self) -> None:
        machines = self.start_cluster(3)
        self.wait_for_holders("etcd", machines)
        self.restart(machines, 2)
        self.wait_for_holders("etcd", machines)
        machines[2].kill()
        wait_until(lambda: len(machines[0].health()["holders"]) == 2, "it is removed")
        self.restart(machines[:2], 10)
        self.come_back(machines[2])
        self.assert_all_have()


class InFiles(ForkCase):
    etcd = "no-such-program"

    def fork(self, later_job: bool, restored_is_newer: bool) -> tuple[list[Machine], Machine]:
        """m2 takes the place of m1, as when that retires. Then m0 and m1 go back to before."""
        pair = self.start_cluster(2, self.etcd)
        self.wait_for_holders("mirror", pair)
        for machine in pair:
            machine.back_up_disk()
        late = self.add_machine(self.etcd)
        self.assertEqual(late.keys(), {"job 0"})
        self.give_up_on(pair[1:], pair[0])
        self.wait_for_holders("mirror", [pair[0], late])
        if later_job:
            late.put("job 1")
        self.restart([pair[0], late], 0 if restored_is_newer else 2)
        self.go_back(pair)
        self.restart(pair, 3 if restored_is_newer else 0)
        return pair, late

    def test_a_later_holders_writes_stop_the_catalog_and_can_be_gone_on_from(self) -> None:
        pair, late = self.fork(later_job=True, restored_is_newer=True)
        self.come_back(late)
        self.assert_disputed(pair[0], late)
        self.give_up_on(pair, late)
        for machine in pair:
            machine.join(late, self.etcd)
        self.assert_all_have("job 1")

    def test_the_restored_sides_writes_count_though_its_era_is_lower(self) -> None:
        pair, late = self.fork(later_job=True, restored_is_newer=False)
        pair[0].put("job 2")
        self.come_back(late)
        self.assert_disputed(pair[0], late)
        self.give_up_on([late], pair[0])
        self.come_back(late)
        self.assert_all_have("job 2")

    def test_no_number_of_restarts_hides_a_fork(self) -> None:
        pair, late = self.fork(later_job=True, restored_is_newer=True)
        for index in range(10):
            pair[0].put(f"job {index + 2}")
            self.restart(pair, 1)
        self.come_back(late)
        self.assert_disputed(pair[0], late)

    def test_a_restored_side_of_a_lower_era_that_has_written_nothing_gives_way(self) -> None:
        _, late = self.fork(later_job=True, restored_is_newer=False)
        self.come_back(late)
        self.assert_all_have("job 1")

    def test_a_later_holder_with_no_later_write_gives_way(self) -> None:
        pair, late = self.fork(later_job=False, restored_is_newer=True)
        pair[0].put("job 2")
        self.come_back(late)
        self.assert_all_have("job 2")

    def test_it_does_so_from_a_higher_era_too(self) -> None:
        pair, late = self.fork(later_job=False, restored_is_newer=False)
        pair[0].put("job 2")
        self.come_back(late)
        self.assert_all_have("job 2")

    def test_a_forgotten_holder_of_a_higher_era_displaces_nothing(self) -> None:
        pair, late = self.fork(later_job=True, restored_is_newer=False)
        pair[0].process.ask({"verb": "note_forgotten", "machines": [late.name]})
        pair[0].put("job 2")
        self.come_back(late)
        self.assert_all_have("job 2")

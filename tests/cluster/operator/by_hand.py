"""Keepers that are started one by one, on fixed ports. So a test that uses them calls isolate() first."""

import pathlib

from harness import ClusterTest, eventually


class ByHand(ClusterTest):
    def keeper(self, index: int, machines: int) -> None:
        keys = self.dir / "credentials"
        if not keys.exists():
            self.succeed("credentials", keys)
        own = ("--name", f"m{index}", "--listen", f"127.0.0.1:{7000 + index}", "--workers", 1)
        common = ("--credentials", keys, "--machines", machines, "--join", "127.0.0.1:7000")
        self.restart(self.folder(f"m{index}"), *own, *common)

    def restart(self, folder: pathlib.Path, *options: object) -> None:
        self.succeed("keeper", "--dir", folder, "--detach", *options)

    def start_keepers(self, machines: int) -> None:
        for index in range(machines):
            self.keeper(index, machines)
        self.troth("ready", "--machines", machines)

    def await_holders(self, *names: str) -> None:
        eventually("they hold the catalog", lambda: self.status().get("catalog", {}).get("holders") == list(names))

    def stop_all(self) -> None:
        self.troth("down")
        eventually("every process is gone", lambda: not self.processes())

    def spoil_log(self, machine: str, key: str) -> None:
        (log,) = self.folder(machine).glob("catalog/etcd-*/member/wal/*.wal")
        with log.open("r+b") as file:
            file.seek(file.read(1 << 20).index(key.encode()))
            file.write(b"wrong")

    def await_in_log(self, machine: str, key: str) -> None:
        def has_it() -> bool:
            for log in self.folder(machine).glob("catalog/etcd-*/member/wal/*.wal"):
                with log.open("rb") as file:
                    return key.encode() in file.read(1 << 20)
            return False

        eventually("its log has the write", has_it)

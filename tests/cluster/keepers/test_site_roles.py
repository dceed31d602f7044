"""A site's etcd that has its roles on, so that its other clients cannot read the catalog."""

import base64
import json
import pathlib
import shutil
import unittest
from typing import Any

from harness import ClusterTest, eventually, files_with
from isolation import isolate
from site_etcd import SiteEtcd

PASSWORD = 'open "sésame'


def coded(key: str) -> str:
    return base64.b64encode(key.encode()).decode()


class RolesTest(ClusterTest):
    def setUp(self) -> None:
        super().setUp()
        self.site = site = SiteEtcd(self, 7100)
        # The gateway refuses a client whose certificate has a common name.
        site.certify("127.0.0.1", subject="/O=site")
        site.peer_flags["client-cert-auth"] = "true"
        site.stop()
        shutil.rmtree(site.keys / "data", ignore_errors=True)  # which it was just making
        site.start()
        self.password_file = self.scratch / "password"
        self.password_file.write_text(PASSWORD + "\n")
        self.login = ("--etcd-user", "troth", "--etcd-password-file", self.password_file)
        for name, prefix in (("root", ""), ("troth", "/troth/"), ("other", "/other/")):
            self.administer("user/add", name=name, password=PASSWORD)
            self.administer("role/add", name=name)
            self.administer("user/grant", user=name, role=name)
            if prefix:
                keys = {"key": coded(prefix), "range_end": coded(prefix[:-1] + "0")}
                self.administer("role/grant", name=name, perm={"permType": "READWRITE", **keys})

    def administer(self, verb: str, token: str = "", **fields: object) -> Any:
        def answer() -> Any:
            try:
                status, body = self.site.post(f"/v3/auth/{verb}", json.dumps(fields).encode(), token)
            except OSError:
                return None
            self.assertEqual(status, 200, body)
            return json.loads(body)

        return eventually("etcd answers", answer)

    def token_of(self, user: str) -> str:
        return str(self.administer("authenticate", name=user, password=PASSWORD)["token"])

    def finish(self, text: str = "hello") -> None:
        self.assertEqual(self.wait(self.submit("--say", text))["result"], text)

    def test_another_client_cannot_read_a_jobs_arguments_and_nothing_shows_the_password(self) -> None:
        self.administer("enable")
        self.up(2, *self.site.options, *self.login)
        self.finish("confidential")
        listing = json.dumps({"key": coded("/troth/"), "range_end": coded("/troth0")}).encode()
        pairs = json.loads(self.site.post("/v3/kv/range", listing, self.token_of("troth"))[1])["kvs"]
        self.assertTrue(any(b"confidential" in base64.b64decode(each["value"]) for each in pairs))
        for token in ("", self.token_of("other")):
            self.assertNotEqual(self.site.post("/v3/kv/range", listing, token)[0], 200)
        self.assertEqual(files_with("sésame", self.dir), [])
        for pid in self.processes():
            for name in ("cmdline", "environ"):
                self.assertNotIn("sésame".encode(), pathlib.Path(f"/proc/{pid}/{name}").read_bytes())

    def test_a_cluster_runs_on_as_roles_are_turned_on_the_password_changes_and_etcd_is_restored(self) -> None:
        self.up(2, *self.site.options, *self.login)
        self.finish()
        self.administer("enable")
        self.finish()
        self.administer("user/changepw", self.token_of("root"), name="troth", password="another")
        self.password_file.write_text("another")
        self.finish()
        self.site.back_up("snapshot")
        self.finish()
        self.site.restart("snapshot")
        self.finish()
        self.troth("down")
        self.troth("up")
        self.assertEqual([job["state"] for job in self.status()["jobs"]], ["done"] * 5)

    def test_the_doctor_says_what_a_login_lacks(self) -> None:
        self.administer("enable")
        self.assertRegex(self.attempt("doctor", *self.site.options, *self.login)[1], "ok +etcd")
        for advice, options in (
            ("give --etcd-user and --etcd-password-file", ()),
            ("give both", self.login[:2]),
            ("does not accept --etcd-user", ("--etcd-user", "nobody", *self.login[2:])),
        ):
            self.assertRegex(self.attempt("doctor", *self.site.options, *options)[1], f"PROBLEM +etcd .*{advice}")
        self.site.certify("127.0.0.1")
        self.assertIn("no common name", self.attempt("doctor", *self.site.options, *self.login)[1])

    def test_a_keeper_says_what_it_lacks_and_goes_on_once_it_has_that(self) -> None:
        self.administer("enable")
        self.password_file.write_text("wrong sésame")
        login = ("--etcd-user", "other", *self.login[2:])
        self.succeed("keeper", "--dir", self.dir, "--machines", 1, "--detach", *self.site.options, *login)
        eventually("it says why", lambda: "does not accept" in self.status()["catalog"]["problem"])
        self.password_file.write_text(PASSWORD)
        eventually("it says what else", lambda: "the prefix /troth/" in self.status()["catalog"]["problem"])
        self.administer("user/grant", self.token_of("root"), user="other", role="troth")
        self.finish()
        self.assertEqual(files_with("sésame", self.dir), [])


if __name__ == "__main__":
    isolate()
    unittest.main(verbosity=2)

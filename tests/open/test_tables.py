"""Open bugs of memos."""

from bugs import TRIGGER, BugTest


class TableTest(BugTest):
    def test_a_memo_that_went_to_a_coroutine_elsewhere_is_freed(self) -> None:
        self.up(2, "--memory", "32M")
        self.wait(self.launch("memo_tables", "many_tables", int(TRIGGER)))

    def test_errors_of_keys_that_differ_in_a_future_are_each_reported(self) -> None:
        self.up()
        report = self.wait(self.launch("memo_tables", "errors", int(TRIGGER)))
        self.assertEqual(report["unread_errors"]["count"], 4, "uncaught errors are missing")

    def test_two_memos_with_one_key_keep_their_groups(self) -> None:
        self.up(2)
        report = self.wait(self.launch("memo_tables", "twin_groups", int(TRIGGER)))
        self.assertFalse(report["groups"]["given_up"])

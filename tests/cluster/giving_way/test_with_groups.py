"""The tests of giving way, for a job whose work is all in groups."""

import test_giving_way as plain


class NoticeTest(plain.NoticeTest):
    marks = ("groups",)


class ResizingTest(plain.ResizingTest):
    marks = ("groups",)


class HoldTest(plain.HoldTest):
    marks = ("groups",)


class PriorityTest(plain.PriorityTest):
    marks = ("groups",)

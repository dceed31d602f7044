# A future that was awaited and then moved into a spawn gave its old value

**Found by** a model testing the API.

**How it showed.** It was not `valid()`, yet `co_await` gave 5. And `f = f` freed what an earlier `co_await f` referred to.

**Cause.** The decoded copy stayed with the emptied future, and an await trusted it. Assignment always dropped that copy.

**Fix.** An await of an empty future always throws. The copy stays, since another argument of the same spawn may refer to it. Assigning the same promise keeps it.

**Test.** `a_future_that_was_awaited_and_moved_away_is_empty` in tests/api/conversion_cases.cpp. Also the next case.

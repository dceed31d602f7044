# A machine that had stopped holding the catalog before the upgrade kept jobs' variables

- **Found by** the project's own documents.
- **Showed as** an ended job's secret in that machine's `catalog/`, for good.
- **Cause.** A former holder [drops its copy](death-during-a-renewal.md) of an era that the catalog names as tainted. Only the deletion of a job that was unfinished at the upgrade named one.
  In a large cluster it might never drop it, since it must first hear the holders serve, and most machines do not call them.
- **Fix.** A new era names the last as tainted if 0.3.0 or earlier was the last to coordinate. A machine that is out of touch and has a copy calls the holders until it can decide.
- **Tests.** `test_so_does_one_that_was_replaced_before_the_upgrade` in tests/releases/test_releases.py, and `test_a_former_holder_that_is_out_of_touch_drops_its_copy_of_an_ended_era` in tests/catalog/test_moving.py.
- **Weighed.** Naming the era only if some record has variables would miss jobs that were deleted before the upgrade.
- **Cost.** One more record in an upgraded catalog.

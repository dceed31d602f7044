# An attempt that never ran hid an outage from the dashboard

`dashboard_truth_Outage` failed once. After 20 s without a majority, the old coordinator began an attempt, and was deposed 76 ms later.
The page took that attempt for the one whose work was lost, since such a one may have run unrecorded. So its pause counted from there, and left out the outage.

The pause now counts from the last attempt that is known to have run, and is "at most" so long if another may have. The failing test is unchanged. A new one gives the page that history, and failed before.
